# Bug 1: a stale mark or watermark vouched for an old disk

Status: fixed

## How it showed

An outside review moved a volume to a second computer, took a snapshot there, and started that on the first computer while another member was paused. An acknowledged write was lost, under "All is well".

## Cause

Any mark that a disk was not behind spoke for it, even if the disk had run elsewhere since. The link to the watermark named only a path and an epoch, and a start on an empty mount point raised the epoch.

## Fix

A mark or a watermark speaks only for a disk that has claimed no incarnation since it was written (`checkpoint/restart.rs`). So that a crash cannot pass for a move, such a disk claims nothing until its
mark names the running start. Each watermark has a random id, which the link holds in place of relying on the path.

## Test

The script `rule9-stale-mark-speaks-for-nothing`. With the planted bug `StaleMarkCounts`, which is the old rule, two replicas differ at one index.
The disk's test `one_that_the_disk_has_left_is_not_revived_by_the_starts_of_another` covers the id, and `rule9-power-fails-again-and-again` the early claim. Seeds now move disks between computers.

## Cost

A disk that has moved needs the word of every voter, as the documents always said. The formats of the mark, the watermark and its link have changed.

## Second reading

An independent reader followed a disk through moves between two computers, through marks and watermarks of its own on one computer, and through starts that were cut short. No mark was found to speak for a disk
that had run elsewhere. That was by reading, and the outside review's scripts were run again. The fix held.

The simulator then played 1,500 seeds in which one machine of three to six was wiped, restored with and without its watermark, or moved, or had its watermark lost or swapped, again and again, while all the machines crashed,
lost power, were cut off and were joined by others. Each settled with no operator and a correct history.
