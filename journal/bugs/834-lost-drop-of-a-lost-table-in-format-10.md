# Bug 834: before format 11, a merge missed the drop of a table that a recovery had lost

Status: fixed.

**Found by** an independent test of [bug 738](738-renumbered-table-is-a-plain-add.md)'s fix, on real processes in format 10.

**How it showed.** A table was made, backed up and dropped, and the survivor of a recovery knew of none of that. The merges of that backup and of a later one, in either order, left the table with all its records, and listed none of them.

**Cause.** Format 10 cannot give a lost table its number back. The later backup shows only that a number was dropped, and nothing tied that to the copy.

**Fix.** The merge lists what it cannot tie. If a backup shows the drop of a lost number, the records that merges have put into any later table which it does not name are in doubt. If that backup was merged first, it has left a cutoff among the lost number's keys, and the older backup's records are in doubt for that. `--table` still brings such a table back.

**Cost.** More keys are in doubt in tables that were made after a recovery which lost a drop: those that a merge made in format 10, and any that a second recovery has rebuilt.

**Test.** `a_lost_table_that_was_dropped_is_listed_in_format_10_in_either_order_of_merges`.
