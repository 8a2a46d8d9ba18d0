# Bug 439: a backup that `ddb46317` began still dropped expired records

Status: fixed

## How it showed

An independent test of backups and the upgrade lengthened a retention, made a link with `ddb46317` five minutes later, and went on with the new program. One delete then took 374 of 5,000 expired scans.

## Cause

Settings from before the last old link counted as known, although no link had spared their records.

## Fix

Every retention since the backup began is news to the first new link. One that has no entry, because it was set in format 7, is taken to cover all depots. Sparing too much does no lasting harm since the fix of [bug 438](438-retention-hides-deletes.md).

The end of a retention was also dated by the wall clock of the one machine that took the request. It now goes by the cluster's clock, which expiry never passes.

## Test

The first two tests in `backup/observer/tests.rs`.

## Cost

None.
