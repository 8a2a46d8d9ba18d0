# Bug 508: a record expires early if both clocks are ahead

Status: partly fixed. The rest is [in the fault model](../../docs/fault-model.md#every-clock-is-ahead-when-a-retention-is-set), by the two runs below.

**Found by** an independent listing of the promises, which compared D60 with the design.

**Cause.** Expiry goes by the earlier of the wall clocks and the time at which the retention was set, plus what has elapsed. Both are ahead if the wall clocks were wrong when it was set, or are ahead now while a monotonic clock has run fast.

**Fix.** We had overlooked a witness: the computer that runs `set retention`. If the cluster's clocks are ahead of its clock, the command notes its own time, so expiry goes by that. No format changes.

A first version compared the clocks only after the census. An independent test paused one node, so that the census took longer than the lead of one second, and puts with 0.75 s left were refused. The command now always notes the earlier of the cluster's time and its own when it asked. `a_lead_that_is_shorter_than_the_census_is_taken_out` shows that.

**Cost.** With true clocks, records expire late by as long as the command took to get its reading. If that computer is the wrong one, records expire late by as much as it is slow, and the command says so. The difference also counts toward the five minutes after which expiry stops, so the command refuses more than one minute.

**Why the rest cannot be fixed.** Take a true cluster at the moment by which it must have removed a record (D61). In a second run everything happens a minute earlier, and every clock is a minute ahead, the operator's too. Each process reads the same clocks and receives the same messages in both. So the second removes the record too, before its time. A monotonic clock that runs as fast as its wall clock gives the same pair of runs.

**Test.** Both variants of `tests/known-issues/fixed/508-retention-is-set-on-fast-clocks.py` fail without the fix. `records_expire_early_by_no_more_*` in `crates/sim/tests/sim/retention.rs` shows what is left, and its bound. It replaces an expected failure with the same run.
