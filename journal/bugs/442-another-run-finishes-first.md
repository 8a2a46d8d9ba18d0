# Bug 442: a follower ended if another run finished the full copy first

Status: fixed

## How it showed

An independent test of backups began two runs on an empty prefix. One exited with 2, and advised an empty place.

## Cause

The command decided once that the backup was new, and then refused the finished manifest that it met.

## Fix

It decides by the manifest that holds after its attempt to begin.

## Test

`backup_overlaps::a_follower_continues_a_full_copy_that_another_run_has_finished_first`.

## Cost

None.
