# Bug 717: a point of one moment had the tables of a later one

Status: fixed

## How it showed

An independent test of backups moved records to a new table and dropped the old one while an increment was being read. The point had them in neither.

## Cause

The records were read at a snapshot, and the catalogue when the link was stored.

## Fix

A snapshot is used only if the roster that is read after its opening has the same tables as one from before. Its links take that roster. [The design](../tables-of-a-point.md) says why.

## Cost

The first pass after a table was made or dropped opens two snapshots.

## Test

`backup_tables::a_point_of_one_moment_has_the_tables_of_that_moment`.
