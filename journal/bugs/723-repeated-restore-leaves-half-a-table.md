# Bug 723: a repeated restore left half a table, or could not go on

Status: fixed

## How it showed

An independent test of backups interrupted a restore, made its table again at the source and continued the backup. The same command then exited with 0 and 49 of 2,000 records. If the table had another kind, it advised dropping it.

## Cause

The keys were chosen once, by the table's number at the latest point. And only a strange record, not a table of another kind, made the restore look for an earlier run.

## Fix

Each point is planned by itself, from its own catalogue. Whatever makes the cluster unfit for the latest point leads to the search for an interrupted run.

## Cost

None.

## Test

`backup_tables::an_interrupted_restore_finishes_its_point_although_its_table_has_been_made_again`.
