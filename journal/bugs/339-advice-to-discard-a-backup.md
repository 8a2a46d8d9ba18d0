# Bug 339: `backup` advised discarding the only copy

Status: fixed

## How it showed

An independent test of backups put all machines back to images. `--incremental` was rightly refused, but said "Discard your copy".

## Cause

It passed on the feed's advice, which is meant for a cache.

## Fix

It says that the backup may have the only copy, and is to be kept. The first cursor of a full copy gets the same treatment. A backup also notes the number of recoveries, so one that began while every range was down is not continued after one. That last case has no test.

## Test

`tests/known-issues/fixed/339-backup-after-a-rollback.py`. It fails with `ddb46317`.

## Cost

None.
