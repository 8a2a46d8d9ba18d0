# Bug 755: a purge exited with 0 and left the value in the machines' files

Status: fixed.

**Found by** independent tests of disks and of snapshots, on real processes of `d796e2ab`.

**How it showed.** The value stayed in `pages` on a machine where a read of its page hung during the purge. It stayed on all machines if its table had been dropped and restored while a snapshot was open.

**Cause.** A checkpoint frees no page that is being read, and the purge only counted two checkpoints. And the purge named the key only under the table's present number, while the snapshot kept the record under the old one.

**Fix.** After the two checkpoints a purge waits until every page that was released by then has been freed, and names a read that holds it up. A purge in any table also waits until the dropped tables are empty, cuts their keys out of every leaf's past, and writes those leaves again.

**Not chosen.** Sending the dropped ranges as keys of the purge. A leaf forgets its whole past for those, so every purge would have cost snapshots the edges of unrelated tables.

**Cost.** One or two more checkpoints in each round. A purge in a table waits for a large table that has just been dropped, and ends a snapshot's view of dropped tables.

**Test.** `purges::a_purge_does_not_end_while_a_read_of_an_old_page_hangs` in the simulator, and `purge::a_purge_reaches_what_a_snapshot_keeps_of_a_dropped_table_and_spares_its_neighbours` on processes.

**In a backup.** An independent test of backups found the value in a continued backup after the purge, an increment and a prune, if it had expired in a table that was then dropped. No delete can name a dropped table's keys, so the backup kept it for good. A prune now leaves out the keys of the tables that its last link's catalogue has dropped, which costs a read of the parts that overlap them. `backup_tables::a_prune_removes_what_had_expired_in_a_table_that_was_dropped` shows it.
