# Bug 712: a dropped table's records stayed in a leaf that was not in memory

Status: fixed

Found by an independent test of snapshots and tables, and once by torture.

## How it showed

A leaf had records of a dropped table and of another, and was not in the leader's memory. Those records were still there after 15 s, and the idle leader read the page again every second.

## Cause

The purger looked again a second after it had asked for the page, and a page that nobody claims is discarded after a second.

## Fix

It looks again in the next tick while a read is under way. `check` now says whether a dropped table has records left.

## Cost

None.

## Test

The script `tables-dropped-from-a-cold-leaf`.
