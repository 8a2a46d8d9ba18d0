# Bug 82: founders that lose power before their first sync need an operator

Status: not tried

## How it showed

The simulator crashed all the founders within 300 ms of the founding, and 127 of 400 seeds needed an operator. On real processes with slow syncs, all three came back, no group served, and `status` advised accepting a loss. That breaks D24.

## Cause

A founder saves its identity before its first batch has left a mark or a watermark. Since the fix of [bug 4](bug-04-old-disk-and-late-mount.md), a disk that nothing speaks for counts as one that may have forgotten, and two of those stop a group.

## Fix

None was tried. Nothing is lost: by reading, such a cluster has acknowledged no write.

## Test

`tests/known-issues/82-founders-lose-power.py` is expected to fail. It must kill the founders within their first syncs, so it is allowed to miss. In its control the power fails once the cluster is well.

## Cost

None, since nothing was changed.
