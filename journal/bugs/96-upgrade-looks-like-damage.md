# Bug 96: a build with a new format took every older store for damaged

Status: fixed

## How it showed

When the format [was raised to 7](67-format-number.md#format-7), a node that started on a directory of format 6 logged `data_lost`, moved its store to `damaged/`, and marked the directory as format 7.
Every machine of an upgraded cluster did so. All keys were then refused, and the `vouch --accept-loss` that `status` advised salvaged nothing. The files stayed in `damaged/`.
The change's author and an independent checker of the promises each found it on real nodes. Only `8d6baa5e` and the commits around it show it, but the fault was older, and would have struck the first upgrade of a running cluster.

## Cause

The index's header is written once, when the disk is created. A start compared it, byte for byte, with one that it had sealed in the format that it writes. No build had read two formats before.

## Fix

The header keeps one format for good, whatever a release writes elsewhere.

## Test

`an_index_that_was_created_in_format_6_is_not_taken_for_damaged`, in `crates/disk/tests/disk/damaged_store.rs`, fails without the fix.
Three real nodes of the older build were killed, or stopped cleanly, and returned every record under the new one.

## Cost

None.

## An independent reading

A second reader went through every file that carries a format, and found no other that an upgrade takes for damaged.

- The stamp, the log's head and the watermark's link are compared and repaired with the bytes that were read, and not with new ones. The index's manifests are found by the checksums of what was written.
- The mark and the watermark are decoded in either format. One of an unknown format counts as missing, and then vouches for nothing. Nothing reads the header of the page file. Backups have a number of their own, which has not changed.
- The identity files are compared byte for byte with the current format, and rewritten. That loses nothing, but it precedes the opening of the disk. So the old program refuses a directory even after a start of the new one that failed.

**A start could change a directory and then refuse it with "Nothing was changed".** If it could read the identity and not the data, it rewrote the identity's files before it looked at the stamp. That takes a directory whose files are of different releases,
as when a later release could not replace the identity on a full disk. A start now checks the stamp's format first. `a_start_that_refuses_the_format_of_its_data_writes_no_identity_there`, in `cli/tests/processes/versions.rs`, found the mirror rewritten without that.

## A further reading

Four real nodes of `8e6139de` were upgraded after a kill, after a clean stop, in the middle of a drain, and after one of them had been started with the new program beside the old ones.
Each time they returned exactly their 14,000 or more records, passed `check`, and did so again after more writes and a kill. The old program then refused a directory and changed no byte of it.
`a_roster_of_format_6_is_read` fails if an entry without claims is written with the new variant, or if a stage is misread. Its neighbour fails if the claims are dropped.

That reading also found [bug 102](102-upgrade-leaves-different-rosters.md), since whose fix a directory of format 6 is refused. Files of that format are still read in a directory that was upgraded before then,
and the tests above are unchanged.
