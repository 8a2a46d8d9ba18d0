# Bug 532: a retention that had long ended, or was refused, hid deletes from a backup

Status: fixed. Backups no longer infer removals, and one that still did is restored but not continued. The rest of this entry is about the deleted code.

**Found by** an independent test of operators' tools.

**How it showed.** A short retention was lengthened, or refused. Much later the retention was changed again, and 100 recent scans were deleted. The next increment kept them.

**Cause.** The audit trail has only requests, so every retention that may have been in force is taken to have lasted until the latest change.

**Fix.** From format 9 on, a backup spares only [what groups report](../why-a-record-went.md).

**What is left.** It still shows before `upgrade finalize`, and in the first increment that this release adds to an older backup. Ending each retention at the next request would be wrong whenever that request was refused, and the backup would then lose scans. As it is, the bug only keeps too much.

**Test.** `tests/known-issues/fixed/438-refused-retention-hides-a-delete-from-a-backup.py`, and the case of [bug 536](536-trail-lacks-a-retention.md), which shows that format 9 needs no trail. `known_532_*` in `backup/observer/tests.rs` is expected to fail.
