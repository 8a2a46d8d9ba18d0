# Bug 788: where syncs are slow, a leader whose disk hangs keeps its groups for seconds

Status: fixed.

**Found by** an independent test of the core.

**How it showed.** With syncs of 8 ms on every node, a leader whose disk hung kept its groups for over 5 s, and lookups failed. With syncs of 2 ms it took 0.5 s.

**Cause.** While two peers' disks are slow too, a machine reports no delay of its own, since disks that share a device are slow by turns. That excuse also covered a disk that had stopped altogether.

**Fix.** The excuse ends once a sync, all reads, or the writes that overdue checkpoints wait for have stood still for 220 ms more than three times the slowest peer's delay. The peers then convict it as they do on fast disks.

**Cost.** On a shared device, one disk that stands still for about 0.7 s while no other does now gives up its leads.

**Test.** `a_disk_that_has_stopped_is_excused_only_while_another_has_too` in `cluster/health/disk.rs`.
