# Bug 496: an idle machine sends 11 envelopes a second, where the limit was under ten

**Found by** putting back a limit on idle traffic, which had been raised from 10 to 13. The machines send 11 envelopes a second.

**Cause.** A quiescent machine sends 2.6 heartbeats a second to each machine with which it shares a group, and about one envelope of gossip. That is 7 for most machines.
But five of the test's nine are in the roster's group, and sent 13 to 16. Heartbeats alone came to 9.94 on average. We had wrongly guessed that machines stayed awake on evidence against a peer.

**Fix.** There is none. [We had followers leave out every second heartbeat to each other](../patches/fewer-idle-heartbeats.patch), and the mean rose to 22. We infer that the judge of slow machines takes a heartbeat that is overdue for evidence, and so ends quiescence.
It would need to know each peer's interval. That gains 13 envelopes a second in a whole cluster of any size, which is not worth a change to the failure detector. A slower beat for all would have a silent failure noticed later.

**Test.** `known_496_*` in `crates/sim/tests/sim/silence.rs` is expected to fail.
