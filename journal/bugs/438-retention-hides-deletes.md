# Bug 438: a refused or cancelled retention hid deletes from a backup

Status: fixed

## How it showed

Two independent tests, of backups and of clients' records, set a retention that was refused, or lifted before it removed anything. Later increments missed the delete of any old scan, and a restore brought it back.

## Cause

The backup spared for good all that the retention might have removed, and never asked whether the cluster still had it.

## Fix

Once a retention has ended, the backup looks for the records that it has left, and sets its cursor back there. They are copied again, and so are no longer spared. It first waits until no group can go by that retention, since a record that expired after the second copy would pass for deleted.

That alone misses a delete which comes before the next increment. So from format 9 on the roster counts the changes of the retention, and requests are ignored while that count stays the same. If the retention was in force, such a delete remains part of [bug 341](341-corrected-scan-expires.md).

## Test

`backup_losses::a_scan_that_a_retention_has_left_is_deleted_like_any_other`, and the case `438` of the fixed issues.

## Cost

The first increment after a change makes a second link, and one request for each depot. It may wait five seconds, or a minute in format 8. A follower does not wait.
