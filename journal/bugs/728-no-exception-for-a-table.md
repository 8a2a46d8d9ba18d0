# Bug 728: a point named no exception for a table's expired records

Status: fixed

## How it showed

An independent test of backups let a timed table's record expire before the full copy. The points claimed every write.

## Cause

Only the default table's retention was looked at.

## Fix

A point also names the date from the retentions in its manifest's catalogue. That needs nothing new in the files, so it holds for the backups of `d796e2ab` too, and merges of the default table are in no more doubt than before.

## Cost

One date stands for all tables.

## Test

`backup_tables::a_tables_retention_is_named_by_its_points_and_by_a_merge_that_finds_the_table_made`.
