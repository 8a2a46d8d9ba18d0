# Bug 729: `restore` said that nothing was changed after it had made tables

Status: fixed

## How it showed

An independent test of backups killed a majority just after a restore had made its first table.

## Cause

Only records counted as changes, and the sentence was added even to an unknown outcome.

## Fix

Tables and revocations count too. The restore then exits with 4 and says what may have been done, without one request's claim that nothing was.

## Cost

None.

## Test

`backup_tables::a_restore_that_fails_after_making_a_table_says_so`.
