# Bug 344: an interrupted restore of a growing backup was refused

Status: fixed

## How it showed

An independent test of backups killed a restore, added an increment, and ran the restore again. It said that the cluster was not empty.

## Cause

The second run took a later point, and took the first run's records for a stranger's.

## Fix

A restore prints its exact point, and names it in the audit trail. If the latest point does not fit the cluster, and the one in the trail fits and is unfinished, that one is finished. A point that was finished is still refused, so that no job takes it for the latest.

## Test

`backup_claims::a_restore_that_is_run_again_finishes_its_point_although_the_backup_has_grown`. It fails with `ddb46317`.

## Cost

Such a run reads the backup for both points. It needs the trail, so through a proxy it takes the printed `--at`. The point must not have been pruned.
