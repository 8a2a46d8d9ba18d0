# Bug 734: a prune that ran out of room kept that room

Status: fixed

## How it showed

An independent test of disks pruned a backup that took 60% of its disk. The prune failed and left its parts, and no increment fitted any more.

## Cause

Only a prune that succeeded removed parts. A failed increment left its parts too.

## Fix

Both take their parts back. That is safe only if nobody else commits a part of the same name, so each part now has a salt. An increment's is its own.

A salt of its own for each prune was our first design. But a prune that is killed and repeated would then need room for a further copy each time, where it used to overwrite its parts. So prunes share a *generation*. One that fails abandons it in a small file and then looks for a base, while one that commits writes its base and then looks for that file.

## Cost

A prune reads two more small files, and each one that fails leaves one. The parts of a prune that was killed stayed until another succeeded, which was [bug 831](831-killed-prune-keeps-its-room.md).

## Test

`backup_overlaps::a_prune_or_an_increment_that_cannot_write_a_part_takes_back_the_others` and `a_prune_commits_no_part_that_another_has_taken_back`, and the seeds of `archive`.
