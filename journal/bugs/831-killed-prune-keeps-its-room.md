# Bug 831: a killed prune kept its room for good

Status: fixed

## How it showed

An independent test of the fix of [bug 734](734-failed-prune-fills-the-disk.md) killed a prune near its end, on a disk with room for one prune. Each later prune named a later time, as a nightly job does, and failed for lack of room. The same test left a prune or an increment just the room for its parts. Each then failed at a small file, and left the disk full.

## Cause

A prune that failed took back only the parts that it had written itself, and only if it failed among those. It also had to write a note first, which did not fit on a full disk. An increment took nothing back if its link did not fit.

## Fix

A prune that fails for any reason now removes the parts of every prune that has written no base, whichever links that merged. It knows them by their salt, which is a generation that it has abandoned. The note of that is an empty file. Room for the note that commits a base is set aside before the base is written, since its parts must stay from then on. An increment takes its parts back if the file system has no room for its link.

## Cost

A prune that fails reads the parts that its own links do not list. The first prune after a kill may fail, and the next then has the room. The parts of a prune that was killed between its base and its note, and those of a killed increment, stay until a prune has passed their link.

## Test

`backup_overlaps::a_prune_that_cannot_write_takes_back_the_parts_of_one_that_was_killed_at_another_link`, `fixed/831-last-file-of-a-backup-does-not-fit.py`, and the seeds of `archive`.
