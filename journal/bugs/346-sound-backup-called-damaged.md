# Bug 346: a sound backup was called damaged beside a prune

Status: fixed

## How it showed

Two independent tests saw `--verify` and a starting follower say that a file was missing.

## Cause

They read files that an earlier listing had named.

## Fix

A command that fails looks whether its base has a successor, and then begins again. A restore that has begun to write keeps its point. See [the design](../overlapping-backups.md).

## Test

`backup_overlaps::a_command_whose_files_are_pruned_as_it_reads_them_begins_again`. It fails with `ddb46317`.

## Cost

The work is repeated. A restore fails with exit code 4 if its own point is pruned while it writes.
