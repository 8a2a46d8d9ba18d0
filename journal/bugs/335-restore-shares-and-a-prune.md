# Bug 335: the shares of a restore missed records after a prune

Status: fixed

## How it showed

An independent test of backups pruned between two shares of a restore. Both exited with 0, and thousands of records were missing.

## Cause

The shares were cut by the base's parts, which a prune changes.

## Fix

They are cut by the manifest's parts, which nothing changes.

## Test

`backup_claims::the_shares_of_a_restore_cover_all_keys_although_a_prune_comes_between_them`. It fails with `ddb46317`.

## Cost

The shares become uneven as a backup outgrows its first copy.
