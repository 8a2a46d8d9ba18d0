# Bug 735: a repeated merge neither set nor named a table's retention

Status: fixed

## How it showed

An independent test of backups killed `restore --merge` after it had made a table, and ran it again.

## Cause

Only the tables that the same attempt had made were looked at.

## Fix

The command is printed for every restored table that lacks the retention which it had. A merge still sets it only in a table that it has just made, since an operator may have lifted it.

## Cost

A merge into a table whose retention was lifted on purpose prints one more line.

## Test

`backup_tables::a_tables_retention_is_named_by_its_points_and_by_a_merge_that_finds_the_table_made`.
