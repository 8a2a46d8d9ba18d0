# Bug 331: overlapping prunes destroyed a backup

Status: fixed

## How it showed

An independent test of backups ran three prunes, each begun before the last had ended. All exited with 0, and none of 8,030 records could be restored.

## Cause

A base held because it existed, whichever base it was built on. One prune kept a part of a base that another had passed by, and that other removed the part. We had argued only about prunes that start from the same base.

## Fix

Each base has one successor, which is committed by creating a file that is named after the old base. A prune that loses begins again. See [the design](../overlapping-backups.md).

## Test

`backup_overlaps::three_prunes_that_start_from_different_bases_leave_a_whole_backup`. It fails with `ddb46317`.

## Cost

Each prune leaves one small file. `ddb46317` cannot read a backup that this release has pruned.
