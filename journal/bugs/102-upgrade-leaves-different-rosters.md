# Bug 102: an upgrade from format 6 could leave the machines with different rosters

Status: fixed

## How it showed

A reader of [bug 96](96-upgrade-looks-like-damage.md) ran 13 real nodes of `8e6139de` in zones of four, four, four and one, and had a large zone repaired. It then changed a setting, stopped or killed every node within a second, and started a build of format 7.
In four runs of five, the machines then listed different members for some groups in the same edition of the roster, for as long as we watched. Mostly `status` and `check` noticed nothing. In one run, three machines took their disks for old ones, and the roster's group stopped serving.
In another, a machine's roster still gave a seat to one that had been drained and removed. We saw no record lost and no wrong answer.

The rosters agreed in one such run with the new program on both sides, and in all three runs in which ten quiet seconds preceded the stop.

## Cause

The planner runs when an entry of the roster's log is applied, and the fix of [bug 70](70-repair-doubles-up-in-a-zone.md) changed what it plans.
A stop, even a clean one, can leave the last entry in one member's checkpoint and only in another's log. The second then applied it with the new planner. Both editions had the same number and signature, so nothing noticed, and later amendments did not mend it.
Raising the format did not prevent this, since the new program read the old entries.

## Fix

This build reads only format 7. It refuses a directory of format 6 untouched, as it does one of format 5, and names backup and restore.

The stamp decides, since every start writes it before it replays the log. If its first file is lost or cannot be read, its mirror decides, and if both are lost, the identity does.
Earlier builds of format 7 upgraded directories, and rewrote only what changed. So single files and rows of format 6 are still decoded, in a directory whose stamp is of format 7.

Keeping the old planner for old entries, or having the leader log its whole roster after an upgrade, would have saved the restore. Each needs another format, for the sake of one that no release has written.

## Tests

`a_directory_of_format_6_is_refused_untouched_with_the_way_to_bring_its_data_over`, in `cli/tests/processes/versions.rs`, fails if format 6 is read. It also tries the directory without its identity and without its stamp.
Its neighbour opens a directory in which only the identity is still of format 6.

`no_entry_changes_its_effect_while_an_older_log_is_read`, in `core/src/roster/effects.rs`, pins [the effect of the roster's entries](../../docs/design/formats.md#the-machines-format) to the format's number.
It failed for eight of nine changes that we planted in the planner. It missed one that lets a machine which is short of room give up its seat in a retiring group, so it does not replace review.

On real nodes:

- In the case above, all 13 nodes refused their directories.
- Four nodes of `8e6139de` were killed, or stopped cleanly. This build exited with 2 on each directory, and changed no file in it or in the watermark's directory. The old program then returned all 5,000 records, and so did this one after a restore of the old one's backup.
- Directories that `afdb252d` had founded, or had upgraded after a kill or a clean stop, returned every record and passed `check`, and did so again after more writes and a kill.

## Cost

A cluster of format 6 can no longer be upgraded in place. Its writers must stop for a backup and a restore, it needs room for both, and its settings must be applied again. Only builds between releases wrote that format.
The same holds for a directory on which an earlier build of format 7 rewrote the identity and then failed to start. Only that earlier build can still run it.
Nothing that is stored or sent has changed, except that a machine's greeting says that it reads only format 7. There is no cost in speed.

Rosters that an earlier upgrade has already left different are not mended. A backup and a restore gives such a cluster a new roster.

## Second reading

An independent reader **broke the fix**, which read only the stamp's first file. With that file missing, zeroed or unreadable, an upgraded directory whose identity was still of format 6 was refused, and a directory of format 6 whose identity had been rewritten was opened.
The mirror now decides then, and without that both `an_upgraded_directory_is_known_by_the_mirror_of_a_damaged_stamp` and the test of the refusal failed.

The reader then ran single real nodes on five kinds of directory, made by the programs of both formats, with each of the four files of the stamp and the identity removed, zeroed, cut short, overwritten in either half, or unreadable.
All 75 starts on format 7 returned their record. Of the 50 on format 6, 48 were refused untouched, and the two with an unreadable identity exited with that error.

By reading, the stamp shows only that an earlier build began an upgrade. If that build ended before its first checkpoint, this one replays the same entries of format 6 that it would have.

Another reader read the change that lets the stamp's mirror say the format, and found no fault: an intact first file still decides, and the mirror is asked in the same cases as when the disk is opened.
That reader ran the tests in `cli/tests/processes/versions.rs`, which pass, and tried no new case.

## Other logic that runs when an entry is applied

We looked briefly at what has changed in the roster and the replicated state since `8e6139de`, and in the tree's operations since the first build of format 7.

- Format 7 also changed how many terms the roster keeps of a removed group, and when it accounts for a salvaged one. The refusal covers these too.
- The planner changed once more within format 7, in `599c4209`. Only the few commits from `8d6baa5e` until then have the earlier one. The new test fails for it.
- Nothing that the tree's groups do when they apply an entry has changed within format 7. No digest pins that.
