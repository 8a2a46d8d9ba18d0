# Bug 544: machines that share a saturated disk put each other on probation

**Found by** [a run of 1,000 nodes on one computer](../crowded-box.md), in which 589 went on probation and 2,274 elections followed.

**Cause.** By reading, a judge accuses a peer whose syncs take three times the median for 400 ms. It abstains when processors are scarce in general, but has no such rule for disks.

**Fix.** While two of its peers' disks are slow too, a machine admits a delay of its own only once its average has stood out from theirs for five seconds (`Company` in `cluster/health/disk.rs`). See [grey failures](../grey-failures.md).

**Test.** `machines_that_share_a_saturated_disk_do_not_blame_each_other` in `crates/sim/tests/sim/slow_machines.rs`. The run of 1,000 nodes was not repeated. The simulator has no shared disk, so the test gives all disks long waits from one distribution, drawn anew each second.
