# Bug 846: the remains of a lost table go into `recovered-N`, beside the table that a merge has made

Status: fixed.

**Found by** an independent test of recoveries, on real processes.

**How it showed.** In format 10, a backup was merged after a recovery had lost its table. Remains that were saved afterwards put that table's records into `recovered-N`, so the table itself lacked its latest writes.

**Cause.** Before format 11 the merge gives the table a new number. `remains` then found the name taken, and left the lost table unnamed.

**Fix.** A namesake of the same kind that was made after the loss makes way in the catalogue of the remains, so they are merged into it as a backup would be. Its number counts as unknown there, and not as dropped.

**Cost.** None.

**What is left.** In format 10 a machine forgets the names of lost tables at a restart, once a checkpoint has covered the news of the recovery.

**Test.** `merge_tables::remains_that_are_saved_after_the_merge_of_a_backup_go_into_the_table_that_it_has_made`.
