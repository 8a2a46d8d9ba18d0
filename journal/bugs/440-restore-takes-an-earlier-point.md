# Bug 440: a restore took an earlier point unasked

Status: fixed

## How it showed

An independent test of backups restored one depot with `--at` and `--merge`. A plain `restore` then took that point for all depots, and exited with 0. So did a finished share that was run again after the backup had grown. An interrupted `--at` with a time after the last link was refused instead.

## Cause

The fix of [bug 344](344-restore-of-a-growing-backup.md) took any earlier restore of the backup for an interrupted run of the same command.

## Fix

A restore announces its exact point with its `--at`, `--merge` and number of shares, and from format 9 on it announces its end. An earlier point is finished only if the cluster's last restore was the same command, and has not ended for these keys.

## Test

`backup_claims::a_restore_takes_no_earlier_point_from_one_that_has_ended_or_was_another_command`, and the test of bug 344.

## Cost

In format 8, a restore that has ended still passes for interrupted if some of its records have been deleted since.
