# Bug 843: a repeated restore leaves a table empty, and exits with 0

Status: fixed.

**Found by** an independent test of backups, on real processes.

**How it showed.** A restore was killed after it had made its tables. The backup then dropped one of them. The second run restored the latest point and left that table empty, which no point of the backup had.

**Cause.** A run looked for an unfinished earlier point only if the latest one was refused, and an empty table refuses nothing. A run also announced its point only after it had made the tables.

**Fix.** It announces the point first. A later run finishes that point if the cluster has a table which the backup has dropped since. A restore also names any table of the cluster that its point lacks, as when the earlier point has been pruned.

**Cost.** A restore of a continued backup reads the audit trail if the cluster already has one of the tables in question.

**Test.** `backup_tables::a_restore_that_was_killed_after_making_a_table_fills_it_although_the_backup_has_dropped_it_since`.
