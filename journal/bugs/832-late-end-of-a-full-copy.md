# Bug 832: a full copy that was ended late named too early an exception for timed tables

Status: fixed

## How it showed

An independent test of backups ran a reader's full backup again some time after it had stopped before its last step. A record of a timed table had come and expired meanwhile. The point lacked it, and named an earlier date as the exception for such tables.

## Cause

The increment that ends a full copy [goes on past what has expired](732-full-backup-never-ends.md), and moved only the date for scans. [The date for tables](728-no-exception-for-a-table.md) came from the manifest alone.

## Fix

Such an increment stores the date for tables in its link, and later links and bases keep it.

## Cost

A link's appendix has one more field. `d796e2ab` passes over it, and drops it if it continues or prunes the backup of a cluster in format 10.

## Test

`backup_tables::a_full_copy_that_is_ended_late_names_what_has_expired_in_its_tables_meanwhile`.
