# Bug 533: a scan that was merged back and deleted stayed in the backup

Status: fixed.

**Found by** an independent test of operators' tools.

**How it showed.** Expired scans were merged back from a backup, and 100 were deleted before its next increment. A restore gave them back.

**Cause.** Their earlier versions were still spared, and the feed said only that their leaves had lost something.

**Fix.** From format 9 on, [groups report deleted keys](../why-a-record-went.md). The limits of that are those of [bug 341](341-corrected-scan-expires.md).

**Test.** `backup_losses::a_scan_that_is_merged_back_and_deleted_between_two_increments_leaves_the_backup`.
