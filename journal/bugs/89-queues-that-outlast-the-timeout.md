# Bug 89: slow machines serve little when their queues outlast the timeout

Status: fixed, by [a window for each leader](../windows.md). What follows is from before that.

## How it showed

An independent reader of [the fix of bug 60](60-window-and-slow-disks.md) put three real nodes on a core with 40 busy processes, and offered them 60,000 operations a second from eight pipelined clients.
In one run they served 7,000 a second at first, and about 1,000 after 25 s. A build with the window served 5,000 to 8,000 throughout, and refused the rest cleanly, so the fix of bug 60 caused this.
Simulated leaders with the real queue of 65,536 requests fell from 2,400 a second to 124, and with a queue of 1,024 they did not.

## Cause

What the clients had in flight took about as long to serve as their timeout, and much of it waited in sockets, where no machine sees it. The client's limit on a connection (`client/connections/pipeline.rs`) is meant for that case, and had three faults.

- **It did not apply to a silent machine.** A machine on a crowded core answers in batches, and counts as silent between them, which is when nearly all operations arrive. Connections whose limit was a few hundred had 4,000 to 9,000 requests in flight.
- **It ended as soon as it had made the queue short,** so the client could fill the queue again at once.
- **It began only after a missed deadline, and then allowed half the timeout.** That is too late and too much for a machine whose speed varies from second to second.

## Fix

The limit applies to a silent machine that owes four answers or more, which are enough to probe for it. It lasts for 5 s after it was last reached while answers were slow.

A machine whose own queue holds requests for a second says so, by `queue_is_full` on its successful responses. If such a response has taken over half its time, the limit begins at once, and allows a third of the timeout.
A slow disk or link keeps nothing in that queue, so bug 60 does not return.

These are the operations served per second, in each 4 s of the case above. The computer was busy with other work, so the runs vary.

| Build | Served | Mean |
|---|---|---|
| With the window | 10,667, 7,404, 6,295, 6,817, 6,732, 6,556, 5,904, 6,053, 5,992, 5,360 | 6,800 |
| Without it | 6,243, 442, 1,400, 1,817, 2,372, 1,836, 754, 43, 31, 274 | 1,500 |
| With this fix | 6,558, 0, 3,309, 5,502, 1,256, 1,670, 2,491, 3,534, 6,507, 5,775, 8,337 | 4,100 |
| | 7,142, 143, 10, 3,475, 4,849, 6,509, 5,764, 6,748, 9,010, 10,368, 11,159 | 5,900 |
| | 7,278, 332, 3,622, 8,739, 3,169, 1,655, 1,449, 2,776, 4,035, 3,365, 4,079 | 3,700 |
| | 7,648, 4,282, 0, 2,162, 2,221, 2,451, 4,321, 3,032, 4,106, 6,744, 9,748 | 4,200 |

## What is left

The clients have sent all that they may before the first slow answer arrives. So almost nothing is served for 4 to 8 s early in the overload, and the throughput is uneven for half a minute. About 2% of the failures are not clean refusals.
[Later runs](#an-independent-reading) had longer gaps, and not only at the start.

One run that began the limit at a quarter of the timeout had no such gap. We did not take that, because it would refuse requests whenever a healthy pipeline queues for 1.25 s.
We suspect that closing a clogged connection lengthens the gap, since a slow machine takes seconds to accept the next, and requests are forwarded meanwhile.

## What did not work

We first had a machine measure its own speed, and refuse a request that would wait for over half its time. The simulator's test then passed, at 2,700 a second, but real nodes still fell to almost nothing, because their queue was in the sockets.
When they also read their sockets to the end, they did no better: refusing took the time that serving needed. So **a fix must be tried on real nodes.** The simulator has no sockets, and its clients have no `max_in_flight`.

### Shedding in the machine

Traces of real nodes showed that requests grow old in sockets, that the queue refuses only what has no time left, and that the client's ration never begins, since such a machine answers less often than every 300 ms.
So we had a turn read each connection's whole window. Once a request had waited for half its timeout, the machine refused what had waited for a quarter, and one such refusal began the client's ration.
That helped the first case, but not a deeper overload, and a second reader found six faults that it had brought. All figures but the first are from the rig of `pressure.rs`, where the build without it refuses nothing in these cases.

- 300 connections that flooded a real node with pings held a lookup up for 2.15 s, and before for 0.13 s.
- One caller with a short timeout had 55% of the lookups of a shared client refused, as in a proxy.
- While anything was shed, forwarded requests were refused whatever their time. That was found by reading.
- A stall of 2.8 s at a quarter of the capacity had 1,677 lookups refused.
- After a stall, the shedding never ended for a caller that kept the queue at 1.3 s.
- A burst that takes 3 s to serve lost a quarter of its lookups if a light load followed it.

We repaired the first five. These are the reader's runs of the first case, for 36 s each.

| Build | Served in a second, in each run | Runs that collapsed |
|---|---|---|
| Without shedding | 4,700, 4,600, 1,900 | 3 of 3 |
| As first written | 6,100, 4,200, 5,300 | 1 of 3 |
| With four repairs, or all five | 5,500, 5,600, 5,100, 3,500, 2,900, 1,300, 2,700, 1,700, 5,600, 1,600 | 6 of 10 |
| With an attempt at the last fault | 6,200, 1,500, 6,200 | 3 of 3, one of them to 1,800 |

The computer's other load varied, so we cannot say whether a repair lost the gain. But what was left of it did not justify refusing bursts that can be served, so the shedding was not kept.
The reading also showed that the client's limit breaks the guide's promise to a program that waits for its answers: see `known_89_a_caller_that_waits_for_its_answers_is_only_slowed_down`.

## Why the window stays out

It refused two requests in five of a cluster that was not overloaded, for as long as a disk or a link was slow. This bug needs an overload of slow machines.

## Test

`and_so_it_is_if_the_machine_falls_silent_between_its_turns` and `a_queue_that_the_machine_calls_long_is_kept_to_under_half_the_timeout`, in `client/tests/pressure.rs` of the protocol crate, fail without the fix.
`a_long_queue_that_takes_under_half_the_timeout_refuses_nothing` guards against bug 60. No test in CI runs real nodes on a crowded core, since its figures would depend on the computer.

`known_89_slow_leaders_with_long_queues_keep_their_throughput`, in `crates/sim/tests/sim/goodput.rs`, covers the early part of an overload, and is still expected to fail.

## Cost

- A caller whose requests wait in a machine's queue for over half their timeout now has some refused unsent, although they might have been served just in time. With the defaults, that is one client that keeps 16,384 in flight to a machine
  that serves under 6,500 a second. A longer timeout or a lower `max_in_flight` avoids it.
- The limit can outlast an overload by a few seconds, and refuses bursts meanwhile. If answers go on taking over a second and half the timeout, it lasts as long as they do,
  now even for a caller that pauses between bursts, unless five seconds pass with nothing in flight. [Such a caller may have almost nothing served](#a-reading-of-the-repair).
- A longer pause ends the limit even if the machine is still slow, so [the excess of the next burst times out](#an-idle-connection) instead of being refused unsent.
- If a machine dies while its connection is at the limit, new operations for it are refused until the client has found that out.
- `queue_is_full` has a meaning on a successful response. No format changes, and a client may ignore it.

## An independent reading

A second reader found no way for a write that may take effect to be called refused: the limit refuses only an operation that has never been sent. Both tests fail without the fix, and no older test was loosened.
But the fix, as first made in `928a64dd`, had a client go on refusing a cluster that could serve it, in four cases. Each now has a test in `client/tests/pressure.rs`, which fails at that commit, and passes before it and with the repair.

- Every burst that reached the limit prolonged it, while a trickle between the bursts kept the measured pace low. Long after an overload, 7,176 of a burst of 10,000 were refused.
- So it was for bursts with a timeout of 100 ms on a link of 60 ms. Reaching the limit now prolongs it only while answers take a second and a quarter of the timeout.
- One call with a short timeout in a long queue began a limit for all the others, which had ample time. The limit of a third now spares an operation that has twice the time of the slowest answer.
- A machine that had once called its queue long was limited for as long as its link was slow, which was bug 60 again. What it says now counts for 5 s.

`a_client_with_mixed_timeouts_is_served_in_full_after_an_overload`, in `crates/sim/tests/sim/goodput.rs`, checks the history of an overload in which a leader may die. It passes with and without the repair.

The reader also ran three real nodes on a core with 40 busy processes, at 40,000 operations a second from eight pipelined clients for 44 s. The builds were debug builds, and the computer was busy. No answer was wrong, and up to 3.4% of the failures were not clean refusals.

| Client | Served a second, in each run | Longest spell under 200 a second |
|---|---|---|
| `928a64dd` | 5,987, 2,736, 6,664, 4,733, 2,578 | 20 s, which began after 16 s of good service |
| With the repair | 2,619, 2,088, 3,258, 3,077, 5,067, 7,261 | The last 24 s of a run |

The mean is 14% lower with the repair, but the runs vary too much to show whether it costs throughput.

## A reading of the repair

A third reader tried to break `f96e5978`, and compared it with the client before the fix, `7ea64a33`. All figures below come from the model of one machine in `client/tests/pressure.rs`, and none from real nodes.

The four tests of the repair fail with the client of `928a64dd`, and the two tests of the fix fail with that of `7ea64a33`.
The reader found no way for a write that may take effect to be called refused: the limit is consulted in one place, for an operation that has had no attempt.

But **the client can still refuse a machine that could serve it.** Each case follows an overload in which answers missed their deadlines, and has a test in that file. The first three have [been repaired since](#an-idle-connection). The others are named `known_89_*`, and are expected to fail.

| After the overload | Served | Before the fix |
|---|---|---|
| The client is idle for a minute or an hour, and then sends a burst on a fast link. Only an answer ends the limit. | 3,907 of 10,000, and all of each later burst | All |
| A burst comes every 10 s, and a round trip takes 2.75 s of a timeout of 5 s. Each burst renews the limit. | 842 of the thirtieth burst of 4,000 | All |
| The same, with 1.1 s of 2 s. The first answer to each burst makes the rest look clogged, so the connection is closed. Writes would end as unknown. | 1 of the thirtieth burst of 4,000 | All |
| The load is steady, and a round trip takes 110 ms of 200 ms. | About 440 of 8,000 after 44 s, and fewer later | The same after 44 s |
| A stalled range gets 1,000 requests a second, which the machine holds for all their time. A healthy range on that connection gets one in 3 s. | None of the healthy range's ten, in the second half of a minute | The same, with another timeout |

The second and third cases end when the link is fast again, which `what_a_slow_link_has_kept_of_the_limit_ends_with_it` checks. A stall can begin the fourth too: on a link of 3 s with a timeout of 5 s, a stall of 2.5 s
left a third of a steady load refused two minutes later, and a quarter before the fix.

The last case showed in one of 36 combinations of timeout, overload and load, with either client. If answers for the stalled range came after their deadlines, it showed once more, with the new client alone.
A real machine should end it within seconds, since it then [refuses such a range at once](../../docs/design/replication.md#failover). We have not tried that.

The reader also ran 288 combinations: timeouts from 0.2 to 5 s, round trips of 1 ms, 20 ms, 30% and 55% of the timeout, three overloads and four shapes of load. This is how many still had failures 44 s or more after the overload.

| Round trip | With both clients | Only before the fix | Only now |
|---|---|---|---|
| 1 or 20 ms | 0 | 0 | 0 |
| 30% of the timeout | 12 | 6 | 0 |
| 55% of the timeout | 27 | 10 | 8 |

**The fix stays.** Its new lasting faults need a round trip of over a second and over half the timeout, where the older client often failed too. This bug needs only an overload of slow machines, with the default settings.
The gain is modest, and on real nodes it rests on the noisy runs above, of which only one is without the fix.

The lasting faults have one cause. The pace is measured from what the limit lets through, so the client cannot tell a slow answer from a queue. A further condition is unlikely to cure that.
A cure would have to subtract the round trip of an empty queue, or test now and then whether a higher limit serves more.

## An idle connection

The three cases above that were new with the fix had a simpler cause in common: only an answer could end the limit, so it outlasted any pause. A request that finds the queue empty now ends it too, by the same rule as an answer that empties it.
Their tests, which failed without that, now pass with their loads and assertions unchanged. The table of 288 combinations is from before this repair.

A fourth reader saw those three tests fail without the change, and found in the same model that it alters neither the number served nor the number failed in 90 unbroken overloads, which included stalls, slow reconnections and a machine that refuses everything.
But a pause now ends the limit on a machine that is still slow: with six bursts of 15,000, 10 s apart, after an overload of a machine that serves 1,000 a second, the run served 36,644 where it had served 24,978, and 64,678 timed out where 9,669 had (`known_89_the_excess_of_a_burst_is_refused_unsent_after_a_pause_in_an_overload`).
The change stays, because such bursts have more served than before, while without it a machine that has recovered can be refused nearly everything for as long as its link is slow.
