# Bug 722: a restore took the old point of one that had restored a table

Status: fixed

## How it showed

An independent test of backups restored one table, let the backup grow, and ran a plain `restore`. That took the old point and exited with 0.

## Cause

It was [bug 440](440-restore-takes-an-earlier-point.md) again: the words by which a restore knows an interrupted run of itself lacked `--table`.

## Fix

They have `--table` and `--reserved-into`. Unless the work is shared, the earlier run must also have had the same keys, which covers the trail of `d796e2ab`.

## Cost

A restore with `--table` that `d796e2ab` began is not taken up at its old point. `--at` names that.

## Test

`backup_tables::a_restore_takes_no_earlier_point_from_that_of_one_table`.
