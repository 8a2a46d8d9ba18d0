# Bug 808: the repair of one host filled the disks of the others

Status: fixed.

**Found by** an independent test of the core, on real processes.

**How it showed.** Four hosts ran three nodes each on one disk, with 50 MiB to spare. After one host died, the repair filled the three other disks, and 128 to 200 of 200 depots refused puts for good.

**Cause.** Each node reported all the free space of its disk as its own, and counted its log as room for records. A repair could also plan for 100% of that, which leaves nothing for the next put.

**Fix.** A machine reports which file system it is on, what its pages take, and the free space. The planner [adds those up by disk](../room.md), and takes none beyond 92%.

As first written, this made the machines' parts of a shared disk shrink while the founders reported, so that every group had to correct its size just after `init`. Such late editions have made rosters fork before. Sizes are now left alone until all have reported once.

**Cost.** A group that would take the only spare beyond 92% stays on two copies, and `status` says so. A reboot changes the disk's id, which costs an edition of the roster. Clusters of formats 9 and 10 keep the bug until `upgrade finalize`.

**Test.** `a_repair_uses_the_free_space_of_a_shared_disk_only_once_and_leaves_some_for_puts`.
