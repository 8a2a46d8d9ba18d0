# Bug 332: a second run overwrote a finished backup

Status: fixed

## How it showed

An independent test of backups let two runs of one job overlap in a bucket. Every command exited with 0, and nothing could be restored.

## Cause

The finished manifest replaced whatever was there. The slower run thus listed parts that the faster run's prune had removed.

## Fix

A backup begins as the file `begun`, and is finished by creating `manifest`, so the first run to finish holds. One that an earlier release began is finished as `finished`. See [the design](../overlapping-backups.md).

## Test

`backup_overlaps::of_two_runs_that_make_one_full_copy_the_first_to_finish_holds`. It fails with `ddb46317`. Two tests in `backup_files` now expect the name `begun`, and are otherwise unchanged.

## Cost

An earlier release cannot finish a full copy that this one began.
