# Bug 744: a recovery from a survivor that was copying kept half of an atomic write

Status: fixed.

**Found by** an independent test of failing disks, on real processes of `d796e2ab`.

**How it showed.** Two partitions had some keys of one atomic write beside some of an older one, for good, and nothing named them.

**Cause.** The leaves of an unfinished copy were laid over the older ones with no regard to partitions. A copy can end inside one, and reads each leaf at another moment.

**Fix.** A partition of several leaves is taken from the copy only if it was fetched whole, and no leaf of it changed after another may have been read. Otherwise it stays as the survivor had it, and the fetched leaves become a stash. Forks and `remains` read the same leaves.

**Cost.** Such a partition is older than the fetched part of it, or empty if the survivor had none. `status` reports the stash.

**Test.** `a_partition_is_taken_only_if_it_was_fetched_whole_as_of_one_moment`.
