# Bug 764: one reader, or one hold a second, gets other callers' snapshots refused

Status: fixed.

**Found by** an independent test of the guards. From 5 to 100% of an admin's consistent counts failed.

**Cause.** Each snapshot takes the counters a leap toward a ceiling that all share, and every opening near it was refused. A hold could take them to the ceiling itself.

**Fix.** An opening waits until the ceiling has risen far enough, which is 4 ms for a leap. So a flood slows all alike and refuses nobody, and needs no account for each caller. A hold's aim stops well below where snapshots do. An opening that others have overtaken takes four times the margin.

**Cost.** None that we saw.

**Test.** `a_caller_that_opens_snapshots_without_pause_keeps_nobody_from_opening_one` in `crates/sim/tests/sim/snapshot_requests.rs`.
