# Bug 824: a merge took a drop that had been undone for a delete of later records

Status: fixed. It came with the fix of [bug 738](738-renumbered-table-is-a-plain-add.md), and was never released.

**Found by** an independent test of that fix, on real processes.

**How it showed.** A recovery lost the roster that had dropped a table, while one of the table's groups was sound. Clients used the table again, and a second recovery rebuilt that group. The merge of a backup that showed the drop then removed their records, and exited with 0.

**Cause.** The merge took the drop for the later if the backup had ended before the recovery, unless an earlier one had put those keys at risk. But a drop is in the roster, so a recovery, a fork or a rollback can undo it without that.

**Fix.** The backup must also be of the salvaged keys' lineage. And either it has passed their newest revision, or only one run of a recovery has followed it. Revisions alone would not do, since a table that was made again may be in another group, and the count alone would not, since a recovery often takes two runs. Otherwise the records are listed, and `--doubtful replace` leaves them.

**Cost.** A partial backup's drop is in doubt for the keys that it left out.

**Test.** `a_drop_that_an_earlier_recovery_undid_removes_no_later_record`.
