# Bug 819: a large past, or one failed read, costs a snapshot its history

Status: fixed.

**Found by** a review of the known limits.

**Cause.** A node moves in one piece, so a past of over 32 MiB gave up its oldest snapshot. A past was also dropped as soon as one of its pages failed to be read, although such pages are tried again each second.

**Fix.** A leaf splits once its past has 12 MiB. One key's past stays below 32 MiB, since a group has at most 256 pins. A past is dropped only when its page has been unreadable for ten seconds.

**Cost.** Reads at the snapshot wait for those ten seconds, and the machine reports a damaged page meanwhile. A leaf that moves in that time still leaves its past behind. The bound of 32 MiB remains, should writes outrun the split.

**Test.** `a_leaf_with_a_large_past_splits_and_gives_up_no_snapshot` and `reads_that_fail_for_a_moment_cost_a_snapshot_no_history` in `crates/sim/tests/sim/snapshot_requests.rs`.
