# Bug 805: a request that names an unknown recovery is refused as busy

Status: fixed.

**Found by** CI, when `fixed/17-recovery-number-is-refused.py` failed by chance. An independent test repeated it by stopping both members for 0.6 s.

**How it showed.** The request was refused, but with "the key's group is changing its leader or moving the key", which is untrue and tells the client to try the same machine again.

**Cause.** The leader parks such a request while it asks the electors. It waits for them for half a second and its own recent stalls, but a parked request ran out after one second, with the refusal that all parked requests share.

**Fix.** This wait has its own end, which is the true refusal. A forwarded request waits for 200 ms at most, so that its search has the refusal before it gives up. The check also comes before the wait for a new leader's first commit.

**Cost.** A forwarded request can be refused by a leader that would have heard of the recovery 300 ms later. The refusal sends its client to another machine.

**Test.** `a_request_that_names_an_unknown_recovery_is_told_so_however_late_the_electors_are` in `machine/races/recovery.rs`.
