# Deadlines that any machine can check, and that count a suspension

## The problem

A deadline is a stamp and a *run*, which names one moment on one process's monotonic clock ([bug 525](bugs/525-lagging-leader-takes-late-writes.md)). That had two faults.

- Only machines that exchange heartbeats had a bound on each other's clocks. Behind a balancer, a stamp came from any machine, so leaders refused sound writes ([bug 568](bugs/568-new-connection-lapses-writes.md)).
- A monotonic clock stands still during a suspension. With a proxy and all machines suspended for seven seconds, a put that had ended as unknown replaced a confirmed one. A reading of the manual's caveats found that.

## Any machine

| Option | Verdict |
|---|---|
| One run for the whole cluster | Not built. It needs a bound on the furthest of all clocks, so every machine would depend on all others, and a partition would need a fallback |
| Gateways hand out only the stamps of one well-known leader | Not built. A run changes whenever its clock jumps by a millisecond, and a gateway cannot relate two runs of one process. All gateways would also call one machine |
| A field that names the issuer | Not built. Existing programs copy only the stamp and the run, so they would keep the bug |
| Ask every machine about an unknown run | Not built. One invented run would cost 300 messages |
| **The run names its machine, and the leader asks that for the time** | Chosen. No client, gateway or proxy changes |

The machine's number takes 16 of the run's 64 bits, which weakens the test that a run is of the present process. Read under another name, a run gives a random offset. The old test took any offset below the stamp, which with 48 bits would pass once in 8,000 after a year.
The offset must now put that clock within an hour of the judge's own, which a wrong one does once in 40 million. Even then the deadline is no later than its stamp.

A request waits for the answer for at most half a second, or until the link closes. Later requests for a machine that is silent lapse at once, as they did before. One answer serves until that process restarts, and a bound that is in use is renewed every ten seconds.
A leader also finds the right bound by the number now, where it used to try every peer's.

## A suspension

The time of day runs on during a suspension, so a process sees a *gap* between its two clocks. A date that is set forward looks the same, and must do no harm.

| Option | Verdict |
|---|---|
| `CLOCK_BOOTTIME` | Not built. It misses a guest that its host pauses, whose time of day is set right afterwards |
| The cluster's clock leaps by the gap | Not built, although it is the shortest. A wrong date would then outdate write ids, and retention compares these two clocks to notice a wrong date |
| A process's time goes by the further clock | Right for a client or a proxy, once it forgets its samples. Wrong for a machine: a peer's bound on its clock would be too low after a jump |
| **A gap gives the machine's clock a new name, as a restart does** | Chosen for machines |

We looked for every place where a deadline rests on counted time.

| Where the deadline is | What happens at a gap | Test |
|---|---|---|
| On its way to a machine, with any machine's run | The judge's own earlier runs have another name. It drops its bounds on others, and envelopes carry their senders' counts of gaps | `no_machine_takes_a_deadline_from_before_all_were_suspended` |
| On its way between machines | The envelope names the receiver's count | `a_write_that_was_forwarded_before_the_leader_woke_has_lapsed` |
| In one of a machine's queues | It is kept in terms that include all gaps, so it loses the gap's length | `a_write_that_waits_in_its_leader_during_a_suspension_lapses` |
| In a proxy or a gateway | The router forgets its samples, and ignores answers to earlier requests | `a_router_that_was_suspended_restates_no_deadline_by_what_it_knew_before` |
| Not yet reckoned, in a suspended client | The call's timeout counts the gap, so it sends no new attempt | `fixed/430-suspension-revives-a-deadline.py command` |

We first thought that dropping the bounds was enough. But the next heartbeat brings a new bound, by which a peer's old run is young again. Hence the count in the envelope.
Forgetting the router's samples also let a retry leave with no deadline at all, which reading found before any test did.

## Costs

A machine reads three clocks twice in a turn and once more for each envelope. A client reads them once for each batch of responses, where it read one for each response. We did not measure either.
An envelope grows by six to nine bytes if its sender or receiver has had a gap. A date that is set forward costs the writes under way at that machine one retry, and ends a client's attempts early by as much. A write in doubt [still waits for its timeout](attacks-on-deadlines-and-revocations.md).

## What is left

Before `upgrade finalize`, envelopes carry no count and nobody is asked. A leader then still refuses its own runs from before a gap, but can take another machine's, and bug 568 remains.
A pause that neither clock counts cannot be seen. Nor can gaps of under 10 ms.

## Tests

All three cases of `fixed/430-suspension-revives-a-deadline.py` lost the confirmed put with `49cb1986`. `fixed/568-stamp-of-another-gateway-is-refused.py` replaces the earlier case, and sends the stamp of each of twelve nodes and two proxies to all of them. `49cb1986` refused 130 of those 196 puts, and this change none.
