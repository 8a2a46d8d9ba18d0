# Bug 521: only a fork could finish a recovery, with six of seven machines up

Status: fixed.

**Found by** two leads from independent tests, which one run in the simulator showed together. Two computers of seven were replaced, and their recovery stopped at a damaged leaf. A third machine then died. `status` counted four electors, and offered only a fork.

**Cause.** Since [bug 322](322-restart-misses-a-recovery.md), a new computer is enrolled only when its groups have gone on without the old one. That check shared its code with the dropping of old replicas, which waits for the end of any recovery. No release had the bug.

**Fix.** The old computer must stay an elector only until a write quorum has synced the removal of its groups. A run notes how far it reads each lost group only after that, so enrolment now waits for those notes. It still waits for the end of a fork, and of a recovery that lost only the roster's group.

**Test.** `new_computers_count_toward_finishing_a_recovery_that_has_been_recorded` in `crates/sim/tests/sim/salvage.rs`. Without the fix, `status` advises a fork.

**Cost.** None. If the third machine dies before the recovery is recorded, three electors of seven are gone, and a fork is still needed. That is the rule of bug 322.
