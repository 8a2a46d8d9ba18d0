# Bug 449: the seed 99102634 ends in a fork that its judge does not allow

**Found by** [the last check of the promises](the-last-check.md#the-seeds). The seed fails because the advice of `status` does not mend the cluster.

**Cause.** Of two electors, one ran on a copy without its watermark, and the other died. A restart needs both, so `status` advises a fork, which that seed's operator may not make.
[The fault model](../docs/fault-model.md#what-is-refused) has that refusal, so the fault is probably the judge's. That comes from reading the trace.

**Fix.** There is none yet. Nobody has checked that the fork brings every key back in this seed.

**Test.** `known_449_*` in `crates/sim/tests/sim/seeds.rs` runs the seed, and is expected to fail. A change to the protocol can make it pass without fixing anything, and the incident must then be told as a script.

## A second seed

Seed 99101369 fails as it did in [the last check](the-last-check.md): every slow run of `status` finds some group electing. It passed for a while, and was put among the seeds that must pass, but nothing had been fixed: other changes had only moved its timing. It is now expected to fail.
