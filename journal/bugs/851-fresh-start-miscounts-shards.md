# Bug 851: a full follower misjudges its node's files if it has shards

Status: fixed.

**Found by** reading.

**How it showed.** It was not seen on real processes. By the old count, a shard with 400 units of pages beside an empty one took the node's files for 820 units, and the empty one took them for 20.

**Cause.** A follower [starts afresh](62-full-disks.md#a-second-attempt-for-the-follower) only if its node's files are three quarters of the disk. It multiplied its own by the number of shards. So a large shard could drop its replica on a disk that another program had filled.

**Fix.** It adds up the pages that the shards have reported in the roster.

**Cost.** None.

**Test.** `a_nodes_files_are_counted_alike_by_its_large_shard_and_its_empty_one` in `machine/room/fresh_start.rs`.
