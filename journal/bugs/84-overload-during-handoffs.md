# Bug 84: an overloaded cluster gathered its edges, and served much less than it could

Status: fixed

## How it showed

When [the client's window was taken out](60-window-and-slow-disks.md), we ran `overload_does_not_feed_itself` with twelve seeds. It offers twelve simulated machines on one core two, four and ten times
a load that is near their peak, for three seconds each, and demands 85% of the peak. With the window, every seed passed. Without it, three failed, and the worst fell to 43% for some seconds.
After the fix of bug 66, which disperses the edges, 4 seeds of 64 failed, and the worst served 78%.

With a core for each machine it was worse. Leaders that had slowed down lost 35 to 60% of their throughput within 40 s, and did not get it back.

## Cause

The balancer judges a leader by the requests that it serves, and gathers the edges of those that serve too few to batch them. A leader on a slow or shared core serves few however many it is asked for.
So in the midst of an overload, leaders that were refusing most of their requests gave all their edges to others that were doing the same.

Where machines have cores of their own, that left fewer leaders to serve the load. Where they share one, the handoffs did the harm. A request that arrives during a handoff waits outside the queue, and is then forwarded,
which costs about three times as much. The window had kept those requests few. Without it there were thousands for each gathering.

## Fix

A machine has a *backlog* while its queue of requests is full, or holds them for a quarter of a second (`Gauge::has_backlog`). Its batches are then full, so it counts as busy, and keeps its edges until it has had 30 s of quiet.
It also declines edges that others would gather on it. Edges are still spread, dispersed and moved on in an overload.

## Test

`edges_are_not_gathered_from_leaders_that_cannot_keep_up`, in `crates/sim/tests/sim/goodput.rs`, slows the leaders of a flood down, and demands that they keep 85% of their throughput for 40 s.
Without the fix they keep about 65%. The queues in that test are full, and no test has one that is only long. `overload_does_not_feed_itself` is as it was before the window went. It now passes with each of 64 seeds, and the worst serves 89%. Its other limit, of 1.2 hops, had little room:
the retries of the first second of an overload brought it to between 1.12 and 1.20.

Of 256 seeds, [two passed that limit](../replaced-tests.md#a-reading-of-the-checks-of-bugs-84-91-and-92-and-of-the-tests-of-gathering), with 1.201 and 1.207 hops, until [the retry budget was changed](#where-the-extra-hops-come-from).
`overload_does_not_feed_itself_with_any_seed` runs them all. It is ignored, since it takes half an hour.

## Cost

Edges stay spread for 30 s after an overload, or after a stall that leaves a backlog. A move that has another cause still costs its forwards: one seed served 89% of its peak for three seconds, because a busy edge was dispersed just as the overload began.

## An independent reading

A second reader found no fault in the rule, by reading only. It has two limits. A backlog counts for a second from the machine's last look at its clock, so turns that take longer than that can hide it.
And requests that wait in sockets are no backlog to the machine. Either can only allow a gathering that was allowed before.

## Where the extra hops come from

They are the clients' retries after `OVERLOADED`, and have nothing to do with gathering. We counted every request and answer in the first overload, which offers 8,000 operations in each quarter of a second.

| Seed | Extra hops | Forwards among them | Most requests sent in a quarter of a second | Hops | Hops if such retries earn nothing |
|---|---|---|---|---|---|
| 78 | 19,166 | 0 | 15,198 | 1.207 | 1.039 |
| 118 | 18,254 | 952 | 13,980 | 1.201 | 1.051 |
| 1 | 15,645 | 0 | 13,195 | 1.167 | 1.038 |

For its first second a client takes an overload for a hiccup, and tries each refused request up to three times. The retry budget should hold that to a tenth of the new requests, but each retry that succeeds earns two more.
A full queue still takes about half of what it is sent, so the retries pay for themselves, although each success only displaces a new request. They grow until the second is over, and then stop.

No promise is broken. None bounds the hops, and D27 holds: the cluster serves near its peak throughout, and refuses the rest. But the sweep's demand was not met, and for that second the machines got up to 1.9 times the requests that were offered.

A retry now earns one token, and not two, if any request was refused as overload while it was under way. All 256 seeds then pass, with 1.07 to 1.10 hops, and none serves under 92% of its peak.
`retries_in_an_overload_do_not_pay_for_themselves` fails without that, with 1.207 hops. The cost is that a backlog of retries is worked off more slowly while refusals continue.
The Python client's budget is unchanged, since it never holds more than ten tokens.

The table's last column is from an earlier trial, in which a retry of a refused operation earned nothing. We also tried giving such a retry one token whether or not refusals continued. That
halved the goodput in `a_machine_whose_queue_is_full_is_kept_busy_and_spared_most_of_the_refusing`, so it was dropped.

## A reading of the change to the retry budget

An independent reader found that **an overloaded range slowed down the retries of a healthy one**. Any refusal cut the reward of every retry, so after an election had emptied the budget, the healthy range's retries no longer doubled.
Of 10,000 puts that met 300 ms of `BUSY`, with a round trip of 50 ms, 4,083 failed at their deadline while another key was refused a hundred times a second.

The reward is now cut only for an operation that has itself been refused as overload. `an_overloaded_range_does_not_slow_down_the_retries_for_a_healthy_one`, in `core/src/client/tests/retries.rs`, failed as described without that.
The sweep of 256 seeds was not repeated after this change. Seeds 0 to 14, 78 and 118 were, and pass with under 1.13 hops.

By reading, a brief overload starves nobody. The cut applies only to a retry that was under way at a refusal, so the doubling resumes one round trip after the last, and a retry that succeeds always pays for itself.

A further reader saw that test fail with the condition on the operation taken out. By reading only, the condition changes no more than whether a successful retry earns one token or two, so it cannot affect what a write does or what its caller is told.
