# Bug 789: `/readyz` is 200 on a node that is far behind, or whose disk hangs

Status: fixed.

**Found by** an independent test of the core.

**How it showed.** A restarted node that lacked 400 MiB of overwrites was ready after 0.2 s. So was one whose syncs had hung for 15 s. When the next node was stopped, every put failed.

**Cause.** The lag in bytes was taken to be the difference of the replicas' sizes, which overwrites leave at zero, and 5,000 entries may be over a gigabyte. Readiness never looked at the disk, or at a copy under way.

**Fix.** A replica that is over 64 entries behind is ready only if it has applied what its mates had a second ago, which one that has just started has yet to show (`replica/raft/keeping_up.rs`). One that takes a copy is not ready. Nor is a machine whose disk has stood still for a second. `status` names a replica that finds itself behind.

A running total of the log's bytes in each heartbeat would have needed a new format, and so would not have helped during an upgrade, when nodes are restarted in turn.

**Cost.** A node that stalls for over a second under load fails `/readyz` for that moment.

**Tests.** `a_replica_is_not_ready_while_it_lacks_many_overwrites` and `a_machine_says_that_its_disk_has_stopped` in the simulator's `status.rs`.
