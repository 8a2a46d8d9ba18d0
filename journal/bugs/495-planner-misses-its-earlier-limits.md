# Bug 495: the planner moves more and balances less well than its earlier limits allow

**Found by** putting back three limits that [the single planner](../one-planner.md#replaced-tests) had widened. All three fail.

**Cause.** The limits were those of the rules that the planner replaced. We have not looked for the terms of its cost that miss them.

**Fix.** [Longer stays](../longer-stays.md) meet the limit on moves: a retention of eight hours takes 0.4 a second, and its test is an ordinary one again.
The other two limits are still missed. The planner divides a load into about ten groups, so that a tenfold surge moves nothing, and those limits ask for fewer at 150,000 requests a second and more at 500,000.
The simulator's tests that were widened in the same change, such as `edges_move_on_…`, still have their wider limits.

**Test.** `known_495_*` in `crates/protocol/src/cluster/load/planner/tests.rs` is expected to fail.
