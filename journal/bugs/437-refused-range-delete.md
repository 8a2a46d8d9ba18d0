# Bug 437: a refused range delete dropped expired records from a backup

Status: fixed

## How it showed

Two independent tests, of backups and of clients' records, had a range delete refused or stopped at a dead group. They then deleted one other key. In the first, the backup was left with 4,626 of 5,000 expired scans.

## Cause

The backup took the trail's entry, which is a request, for the cause of any later replacement in its range. It also kept those ranges only in memory, so a delete that spanned two runs could be obeyed in part.

## Fix

A leader adds an entry to the trail for each step that it has committed, with exactly that step's keys. Only those removed a spared record. The feed has since taken that over. See [the design](../why-a-record-went.md).

We thought of asking instead that the feed has replaced the whole range, with no record left. But an expired range merges into a busy leaf, where any delete gives that picture.

## Test

The case `437` of the fixed issues.

## Cost

Each step takes a place in the trail. The entries need format 9, so until then a range delete leaves expired records in a backup.
