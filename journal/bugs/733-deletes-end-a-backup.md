# Bug 733: deletes of expired scans end a backup that has a hold

Status: fixed.

**Found by** an independent test of backups.

**How it showed.** 20,000 expired scans with long keys were deleted one by one. Every later increment exited with 2.

**Cause.** A backup keeps an expired record until a note names its delete, and [a group's notes are bounded](../holds.md). Any subset of N expired scans may have been deleted, so the cluster must refuse either the deletes or the backup.

**Fix.** Back pressure (`replica/overload/note_room.rs`). While a hold is in force, a leader refuses a delete of expired keys once the notes that the hold has not passed take seven eighths of their room. Nothing is changed, and the refusal says to add an increment. Range deletes have a room of their own, and deletes of live keys wait only where the group has lost records by itself, as when expired history has been loaded again. None waits once the hold has lapsed or a disk is filling, and `status` then reports the backup if it ends.

| Considered | Why not |
|---|---|
| Go on, and name the expired scans as an exception | It would restore scans that were deleted, which was bug 341 |
| More room for those notes | A handoff carries them in one piece, and any bound can be passed |
| Shorten the keys in the notes | A backup would drop records that nobody deleted |
| Refuse as busy | A search repeats that until it gives up, and the advice is lost. The refusal is of the kind `DiskFull`, which is final |

**Cost.** A group takes about 60,000 such deletes between two moves of a hold, or 1,800 with the longest keys. Each delete costs its leader one more search of the notes, and a put costs one comparison.

**What is left.** Notes that arrive with a handoff other than [a merge's](877-merged-leaves-end-a-backup.md), or that a machine drops because it is short of memory, can still pass the room. The client adds its advice for a full disk to the refusal. The increment is then refused, and `status` says so.

**Test.** `backup_holds::deletes_of_expired_scans_wait_for_a_backup_that_has_a_hold`, for single keys and for ranges. `tests/known-issues/fixed/733-deletes-of-expired-scans-end-a-backup.py` floods three nodes, and goes on until every delete is in the backup.
