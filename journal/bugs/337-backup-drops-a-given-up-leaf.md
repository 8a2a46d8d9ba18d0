# Bug 337: a backup dropped the records of a leaf that was given up

Status: fixed

## How it showed

An independent test of earlier leads followed the runbook for an unreadable leaf while `--follow` ran. The merge restored none of 55 lost records.

## Cause

The feed reports a leaf that was given up as it does a delete.

## Fix

The backup finds the act in the audit trail, and spares what it had of those keys. Skipping that one replacement would not do, since the next delete in the leaf replaces it again. See [the design](../why-a-record-went.md).

## Test

`backup_losses::the_records_of_a_leaf_that_was_given_up_stay_in_a_backup`. It fails with `ddb46317`.

## Cost

Before format 9, a key that was deleted in that leaf since the last increment stays too. With `--doubtful keep`, the older values that the cluster then serves are new writes, and reach the backup's later points.
