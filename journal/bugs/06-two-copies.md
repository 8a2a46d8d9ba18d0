# Bug 6: two members ran on other disks, and the originals returned

Status: fixed

## How it showed

An outside review stopped two members, ran them from copies on other computers, and later started the originals while the third was paused. They served the old value, and took a write that was lost.

## Cause

Two copies counted as sound, so they could replace two members at once. Only the third member's disk then knew of it.

## Fix

That of [bug 4](04-old-disk-and-late-mount.md). Nothing speaks for a copy, so two of them do not serve. The advice of `status` now says that `vouch` also attests that no other copy will be started.

## Test

The script `rule9-two-copies-do-not-serve`. With the planted bug `UnmarkedDiskIsSound`, the copies acknowledge a write.

## Cost

Two members that are moved at once need `vouch`. Moved one after the other, they do not.

## Second reading

An independent reader went through copies that were moved one after the other, and whose originals all returned, with and without changes of membership. Each original meets a member that knows of its successor.
That was by reading, and the outside review's scripts were run again. The fix held.
