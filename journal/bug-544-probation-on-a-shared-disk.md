# Bug 544: machines that share a saturated disk put each other on probation

**Found by** [a run of 1,000 nodes on one computer](crowded-box.md), in which 589 went on probation and 2,274 elections followed.

**Cause.** By reading, a judge accuses a peer whose syncs take three times the median for 400 ms. It abstains when processors are scarce in general, but has no such rule for disks.

**Fix.** There is none, and none was tried.

**Test.** `known_544_*` in `crates/sim/tests/sim/slow_machines.rs` is expected to fail. The simulator has no shared disk, so the test gives all disks long waits from one distribution, drawn anew each second.
