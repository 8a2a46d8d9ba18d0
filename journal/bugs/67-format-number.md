# Bug 67: a directory of an earlier build was called damaged

Status: fixed

## How it showed

An outside review started a node on a sound directory of `694922a`. The node said that its identity was missing or damaged, and waited for ever.

## Cause

Encodings changed while the format's number stayed at 5. An identity with a right checksum and a body that could not be decoded counted as damage.

## Fix

The format is now 6, and reads no earlier one. A node refuses an older directory before it writes anything, also when the identity file is
gone, and says how to bring the data over. An identity whose checksum is right is never called damaged.

## Test

`versions::a_directory_of_format_5_is_refused_untouched_with_the_way_to_bring_its_data_over`, and `identity::tests::a_sound_file_of_another_format_is_not_damage`.
Without the fix the second finds `Damaged`, and in the first the node waits to rejoin and does not exit.

## Cost

Format and protocol: there is no rolling upgrade from format 5. Data comes over by a backup with the old program and a restore with the new.
The client protocol and the format of backups are unchanged.

## Second reading

An independent reader checked that nothing is written before the format is known, with and without the identity file. That was by reading only.

## Format 7

The fixes of bugs 48 and 62 added a field to a forwarded query, a log record, and a field to a group's row, and at first kept the number 6. A node then panicked at its start on a directory of `8e6139de`, and the two builds would have
misread each other's queries. The row is now as it was, with a new kind of row beside it (`a_groups_row_of_format_6_is_read`). The program then wrote format 7, and read 6 and 7. Since [bug 102](102-upgrade-leaves-different-rosters.md) it refuses a directory of format 6.

That test failed without the fix. This was the first time that one build read two formats, and it showed [bug 96](96-upgrade-looks-like-damage.md).

Three real nodes of `8e6139de` were killed, or stopped cleanly, and then started with this build. They returned every record and took a put. The old build then refused a directory with a true message, and changed nothing.

The fix of [bug 10](10-original-after-a-vouch.md) broke the same rule with a field in the roster, and now uses a variant. Every other stored type differs from format 6 only by variants at its end, or by `Room` in the place of a flag with
the same encoding. `Load`, `Reason`, `ReplicaStatus` and a forwarded query are only sent. Real clusters of `8e6139de` were then ended under load by a kill, by a kill that also took their marks, by a clean stop, and by a kill after a fourth machine had joined.
Each had all of its 1,500 or so acknowledged puts with this build.

The cost is that `8e6139de` reads only format 6, so the two builds refuse each other's greetings. All machines had to be stopped for this step, and it now takes a backup and a restore.
