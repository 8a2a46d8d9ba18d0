# Bug 732: one late scan that expired kept a reader's full backup from ending

Status: fixed

## How it showed

An independent test of backups let a late upload expire during a reader's plain backup of a cluster with an atomic table. The backup exited with 2, however often it was run.

## Cause

The increment that ends such a copy gave up at any forgotten change, although a full copy need not have what expires while it is read.

## Fix

An increment that only ends a full copy goes on, and moves the date of the exception that its point names.

## Cost

None. Later increments are still exact or refused.

## Test

`backup_tables::the_increment_that_ends_a_full_copy_outlasts_a_late_scan_that_expires`.
