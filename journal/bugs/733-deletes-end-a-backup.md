# Bug 733: deletes of expired scans end a backup that has a hold

Status: open. Only its report is fixed

## How it showed

An independent test of backups deleted 20,000 expired scans with long keys one by one. Every later increment exited with 2, and `status` had no problem.

## Cause

A backup keeps an expired record until a note names its delete, and [a group's notes are bounded](../holds.md).

## What was done

The refused increment now leaves its hold in a place that keeps nothing back, and `status` reports that as a problem until the hold is released. So the end is no longer silent. The backup still ends.

| Considered | Why not |
|---|---|
| Go on, and name the expired scans as an exception | It would restore scans that were deleted, which was bug 341 |
| More room for those notes | A handoff carries them in one piece, and any bound can be passed |
| Shorten the keys in the notes | A backup would drop records that nobody deleted |

The next design is back pressure: while a hold is in force, a leader refuses the delete of an expired key as busy if its note would displace one that the hold has not passed. The refusal should advise a range delete.

## Cost

`status` hears of it only with the first refused increment, and only if the backup's role may hold.

## Test

`733-deletes-of-expired-scans-end-a-backup.py` is expected to fail. `backup_holds::an_increment_is_refused_if_more_expired_scans_are_deleted_than_a_group_can_list` checks the report.
