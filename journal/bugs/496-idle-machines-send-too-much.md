# Bug 496: an idle machine sent 11 envelopes a second, where the limit was under ten

Status: fixed

**Found by** putting back a limit on idle traffic, which had been raised from 10 to 13. The machines sent 11 envelopes a second.

**Cause.** A quiescent machine sent 2.6 heartbeats a second to each machine with which it shares a group, and about one envelope of gossip. That is 7 for most machines.
But five of the test's nine are in the roster's group, and sent 13 to 16, many of them to fellow followers, who need little of one another while their leader is well.

**Fix.** From format 11, a quiescent machine leaves out every second heartbeat to a mate that neither leads nor follows it in any group. The mean is now 9.7.
[A first attempt](../patches/fewer-idle-heartbeats.patch) had doubled the traffic, because the judge of slow machines took the missing heartbeats for evidence and so ended quiescence. It now allows a quiescent peer two intervals.

**Cost.** A quiescent peer that falls silent counts as slow 100 ms of running time later. Its leads are taken over as soon as before, since that waits for no judge.
For two seconds after waking, two such followers also remember the longer gap. If one is elected and fails in that time, the other waits 450 ms and not 300.

**Test.** `an_idle_cluster_is_quiet_and_keeps_its_leaders` in `crates/sim/tests/sim/silence.rs`.
