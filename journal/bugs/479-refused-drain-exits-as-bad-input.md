# Bug 479: a drain that lost a race with another exited as for bad input

It began as a suspicion. Two drains that began together in a cluster of four then showed it in three runs of three: one succeeded, and the other exited with 2. A script takes that for a mistake in its arguments, and does not try again.

Both commands had passed their own checks. The roster then rejected the later request, and it calls every change that it rejects invalid.

The command checks its arguments before it asks, so it now reports such an answer as a refusal, and exits with 3 (`cli/src/commands/drain/mod.rs`). The roster's answer is as before, so the fix also works with nodes of an earlier release.

The test is `a_drain_that_loses_a_race_with_another_exits_as_refused`.
