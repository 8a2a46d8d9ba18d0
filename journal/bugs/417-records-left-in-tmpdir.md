# Bug 417: a killed prune or restore left records in `TMPDIR`

Status: fixed

## How it showed

We had noted it when we built [continued backups](../continued-backups.md), and a review of the journal listed it as a leak.

## Cause

Links were merged in a named directory, which only a destructor removed.

## Fix

They are merged in a temporary file that has no name.

## Test

`backup_claims::a_prune_that_is_killed_as_it_merges_links_leaves_no_records_behind`. It fails with `ddb46317`.

## Cost

None.
