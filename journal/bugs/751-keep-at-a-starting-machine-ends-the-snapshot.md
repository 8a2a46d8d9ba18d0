# Bug 751: a keep at a machine that has just started ends the snapshot

Status: fixed.

**Found by** an independent test of snapshots. The keep succeeded, and the snapshot lapsed at once.

**Cause.** The machine added the span to its own copy of the cluster's clock, which had stood still while it was down.

**Fix.** A machine that has heard from no other refuses as busy, and does so for a hold too. From format 11 on it sends the span, and each leader adds its own clock, since two machines that start together may hear only each other.

**Cost.** None.

**Test.** `a_machine_that_has_just_started_ends_no_snapshot_by_a_keep` in `crates/sim/tests/sim/snapshot_requests.rs`.
