# Bug 495: the planner moves more and balances less well than its earlier limits allow

**Found by** putting back three limits that [the single planner](one-planner.md#replaced-tests) had widened. All three fail.

**Cause.** The limits were those of the rules that the planner replaced. We have not looked for the terms of its cost that miss them.

**Fix.** There is none. [Longer stays](many-extents.md#what-is-left) were begun. The simulator's tests that were widened in the same change, such as `edges_move_on_…`, still have their wider limits.

**Test.** `known_495_*` in `crates/protocol/src/cluster/load/planner/tests.rs` is expected to fail.
