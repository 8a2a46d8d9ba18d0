# Overloads, surges and faults at a cluster's limit

[sudden-load](sudden-load.md), [scouts](scouts.md) and [the runs on separate machines](peak-on-separate-machines.md) left five questions. **No figure here is from a quiet computer.** Real nodes had 14 cores of a virtual machine
with a load of 80 to 100, at a higher priority than its other work, with files in memory and 16 codegen units. The same cluster's capacity varied twofold from one minute to the next. No answer was wrong.

## The tail of an overload

Twelve nodes on two cores served about 300,000 requests a second, and `tools/measure/overload` offered them seven to nine times that, for 10 s. The generator's twelve cores could not offer more.
We logged each slow operation's wait in the queue and its time in flight. Nearly all were sent in the first half second, and were slow in flight.

- **Each new client had about 3,300 requests forwarded,** where a few hundred answers would have taught it every route. The window for keys without a route began at 1,024, and one quick answer frees the places of all that it has overtaken.
  The cluster served a third to a half of its capacity for 1.5 s. That window now begins at 32. A client behind a proxy knows no route, and is not affected.
- The windows that a surge opened first kept 1,024, 512 and 341 places, although the later ones had 128. One that has yet to grow now shrinks as others open.

| | p99 of what was served, ms | Served, % of 300,000 | Normal after, s |
|---|---|---|---|
| Before. All but the first run had the quicker forecast, below | 1,163; 1,155; 1,020 | 108, 92, 54 | over 2 in each |
| Equal first windows alone | 449 | 94 | over 2 |
| Both changes, **kept** | 463, 371 | 114, 101 | 0.5, 0.7 |
| The final code, which also keeps a moved operation's place | 393, 418, 383 | 103, 99, 144 | **1.4, 1.3**, 0.5 |
| Both, and [a quicker forecast of replies](patches/quicker-forecast-of-replies.patch) | 420 | 98 | 0.7 |
| Both, and no headroom of a quarter for delays under 400 ms | 363, 518 | 90, 98 | 1.2, 0.7 |

The first row was offered eight or nine times the rate, and two of its runs had 20 clients. The others had seven times and 12. The generator's own lateness is included, and had a p99 of 80 to 360 ms.
In one more run of the final code it was 1,400 ms, and the p99 was 1,761.

**Wrong guesses.** A new connection's replies are forecast at their largest size, so its first requests wait unread. We took that for the main cause. It mattered little once few requests were forwarded.
[Turns bounded by time](patches/turns-bounded-by-time.patch), at 12 or 25 ms, left the mean time in flight at 160 to 220 ms. Two dozen threads share two cores here, and we infer that a request waits for the scheduler at each hop, however short the turns.
So the aim of 100 ms is out of reach on this rig.

## Moves just before an overload

`overload_does_not_feed_itself_on_slow_cores` failed with two seeds of twelve. At 85% of the peak no leader had a backlog, but rounds of messages already queued for about 40 ms.
The planner went on dispersing edges for safety. Each such plan took a second to carry out, thousands of requests waited or were forwarded, and the goodput fell by up to 45% for that second.

A leader now reports that it is *strained* if it has a backlog or such slow rounds. While most requests go to strained leaders, only a large gain in even work moves anything.

| | Seeds that fail |
|---|---|
| Strained while rounds queue for over 40 ms | 5 of 24. It came and went at that threshold |
| From then until they queue for under 15 ms, **kept** | 0 of 64 |

The second row also cuts further ahead of an edge, by five such rounds. We did not measure that alone. A hurried cut was only 125 ms ahead, which may be why 2.3 million requests waited for handoffs on thirty hosts.
An overload that begins just after a plan still pays for its moves. **The cost** is that a cluster which stays strained moves no edge for safety, for its disks or for steal time. Before, only a backlog had that effect.

## A sudden load

After a preload, the first group still has about 155 of the 200 edges. On three nodes its leader was never above twice the mean, so it was not taken to hide any demand, and was relieved in four plans over 4 s.
A leader with a backlog is now taken to be asked for more by the factor by which it exceeds the median machine, up to two. In one logged run that guess would have been 450,000, where about 380,000 were asked and 258,000 reported.

| p99 of the first 4 s, ms, on six cores | Without this entry's changes | With them | And with [dormant depots spread](patches/dormant-depots.patch) |
|---|---|---|---|
| 3 nodes, 520,000 a second | 541; 938; 3,310; 350 | 614; 75; 1,679; 469 | 664; 496; 77; 3,998 |
| 6 nodes, 650,000 a second | 3,604; 1,999; 518 | | 317; 3,686; 909 |

No request failed. **The gain is within the noise,** and a simulated flood on six machines is the same with the new guess. We kept it since it has no threshold that small clusters cannot reach.
Spreading dormant depots left the first group with 160 edges, since most appear in a preload's last second.
A plan just before the load still costs 0.75 s of waiting for reports. A leader whose requests wait in its sockets still reports no backlog, which seems to have cost a second plan in several logs. Those two are next.

## A zone cut off near the peak

Twelve nodes had one core for each zone, and pipelined clients. Two clusters ran side by side. Each cell is the slowest answer during the cut and after it, in ms, and the thousands that failed.

| Requests a second | `4446d041`, before scouts and quiescence | With them and this entry's changes | Also with a moved operation's place kept |
|---|---|---|---|
| 330,000 | 2,764; 4,975; **331** and 1,324; 3,277 | 3,779; 4,974; **342** and 878; 2,906 | |
| 300,000 | 2,180; 3,372 and 846; 4,130 | Six runs: 1,230 to 3,219; 1,926 to 4,546; **336** and **88** in two | Four runs: 426 to 4,184; 1,509 to 5,030; **571** and **69** in two |
| 280,000, at a calmer time | | 326; 278 and 283; 199 and 325; 1,044 | |
| 250,000 | | | 1,374; 544 and 505; 193 and 508; 714 and 452; 914 |

So **we find no regression:** the older build fails alike. Five of the six runs that failed had answers of 276 to 604 ms before the cut, so they were far above 70% of what the cores then gave.
If a follower does 0.3 of a leader's work, two zones serve 82% of what three do. The returning zone adds little, since busy leads stay where they are.

- Sending those leads home while their leaders are strained, with the hosts made known to the planner, was no better at 280,000: 419; 665 and 308; 122 and 619; 941.
- The slowest answer sometimes doubled from one moment to the next. By reading, an operation whose edge had moved joined the end of its new group's queue. It now keeps its place in time. The last column is too noisy to show a gain.

The five runs of each fault on a quiet computer are still to be made.

## The busiest depot

On 48 hosts it had another leader every few seconds. Each new leader waited for over a second before it asked for its followers' help, and so began with a backlog that a tenth of spare capacity needs several seconds for.
A machine that accepts such an edge from a saturated giver now asks for help at once. One whose load is mostly a single large spot no longer waits for the balancer either.

In `a_depot_that_outgrows_any_leader_moves_without_a_backlog`, a move failed 266 requests and the slowest took 1,125 ms. Now none fails, and the slowest takes 42. The step before it failed 12, and now none.
The simulator takes a quarter as many readings as a real node, so it overstates the gain. **Whether this is enough at 2,500,000 a second needs separate machines.**

## Steal time

**Most of the 26 handoffs a second were not due to it.** That run's counters show a steady 22 a second for its first 345 s, of 18 KB each and with no sessions, for which next to no request waited.
We take those for interior nodes that followed the bulk load's leaves. Edges made about 8 a second.

We replayed the recorded steal time of its 99 hosts through a model with nine busy groups of 22 edges. Its autocorrelation is 0.8 after 3 s, 0.6 after 10 and 0.3 after 30.

| | Edges moved a second | Time in which a group loses over half to steal |
|---|---|---|
| Steal time is ignored | 0 | 17.6% |
| Harmless up to 25%, as it was | 5.6 | 0.3% |
| Up to 40%, **kept** | 2.4 | 1.2% |
| Up to 50% | 1.5 | 2.3% |
| An average over 10 s; over 100 s | 2.2; 0.4 | 2.1%; 6.8% |
| A least stay of a minute; of five | 2.3; 0.4 | 4.3%; 13% |

A higher threshold beats both the slower average and the least stay that we had proposed. On such hosts, 0.1 handoffs a second can be had only by giving up nearly all of the gain.
