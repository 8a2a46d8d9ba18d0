# One queue for a machine's time

## The problem

A machine kept all requests in one queue, in the order of their arrival, and refused whoever came when it was full. So a flood kept every other caller waiting behind it, for seconds on a slow machine ([bug 383](bugs/383-small-requests-stall-a-machine.md)), and got them refused if they had more than four requests in flight.
The simulator had a queue of its own, with other rules, so its tests of overload did not run what ships.

## The design

`FairQueue` is in the core crate, and the server and the simulator both use it. It replaced the timer of the queue, the search for requests that would lapse in it, and the simulator's queue.

| Choice | Reason |
|---|---|
| A lane for each caller, and deficit round robin by the weight that proxies' windows already used | A caller within an even share waits for one turn. A proxy's callers have a lane each, or 9,000 direct scanners would leave it one 9,000th |
| A turn that can take all that has arrived uses no lane | That is every turn short of the peak |
| A request is refused as it arrives, if its lane holds more than it served in the last 80 ms | Dropping at the head would make each refusal take 100 ms |
| That begins only after five such reviews in a row, and a stall counts as one | After a stall or a freeze, clients with windows overshoot for a moment. Refusing them would turn a wait into retries and failures |
| It spares a request that names a deadline, which is refused only if its wait would outlast that | Every client with a window names one. One of those was refused three times in 630 ms while it worked off a backlog, and failed a write that had seconds left |
| A connection with few requests waiting is never refused | Thousands of scanners may share one certificate, and without TLS all callers at one address are one |
| An answer tells of its own caller's wait | A client beside a flood would otherwise cut its windows for a queue that it is not in |
| A leader counts small writes by caller once its queue is a quarter full | It counted only values of over 256 bytes, so it could not tell whose its full queue was. Counting always would cost every write an allocation |
| A turn takes no more than the last one's pace serves in 20 ms, and at least 256 | A backlog made turns eight times as long, and a write waits for several. On a sound core the limit is never reached |

## Measurements

| Case | Result |
|---|---|
| The simulator: a flood with no window at ten times the peak, beside a client at a sixth of the peak, before and after the leader's death | None of the client's puts failed, and the slowest took 59 ms. Every refusal of the flood came within 100 ms |
| The script of bug 383, with a development build on one busy core. With the lanes and the leader's count | Puts failed in 4 runs of 6, as 2 of 12 to 18. They timed out in their searches, behind long turns |
| The same, with the limit on turns too | None failed in 3 runs of 64 to 88 puts. Most took 0.2 s, and the slowest 2.1 |
| The same, with the final build on a quieter core | None of 38 failed, in one run |
| The sweep of [bug 504](bugs/504-overload-of-slow-cores-is-forwarded.md) | All 256 seeds pass, where 7 failed |
| The peak of three nodes of one core, in five runs each on a quiet computer | 415,000 to 481,000 a second, with a median of 465,000. Before, 432,000 to 508,000, with 456,000 |
| `tools/measure/overload` at ten times the peak, with the final build, in two runs on a quiet computer | 87% and 93% of the peak were served, with a p99 of 260 and 240 ms. Every failure was a refusal, and no leader changed. Answers were normal again after 1.8 and 0.4 s. **Refusals miss their 100 ms:** the medians at the caller were 745 and 676 ms. We did not trace why, and did not run the older build beside it |

## What went wrong

- The simulated client beside the flood first waited 436 ms. We blamed the shared report of the queue's length, and mending that changed nothing. The simulator's simple client opens a connection for each request, so the flood was thousands of callers. It now has one that pipelines.
- Small writes were first charged like large ones, and so were refused when large values had filled the budget. An old test caught that.
- Requests that had moved into the lanes no longer counted against the budget for values that wait. We found that by reading.

## What was not done

**Memory still has its separate budgets.** We designed one permit, taken when a request is read and held until its reply, and did not build it. These stood in its way.

- Requests that wait for a dead group would use up their caller's permits, and keep its requests from healthy ranges (Rule 5). So the budgets by group in searches, leaders and proxies must stay. They also bound forwarded requests, which have no permit.
- With those in place, a permit bounds only the queue. A request of over a kibibyte already holds such a charge from its reading until it is dropped.
- A connection does not know which request a reply ends. Giving back the average lets a flood cancel its large values with pings, and a table of requests costs every request a lookup.

The next design would carry the permit in the request itself, name its group, and evict from the group that holds most when a caller is out of room. Then the budgets of searches and leaders could go.

**A client still sheds only after its first deadline has been missed** ([bug 494](bugs/494-overload-is-shed-late.md)). We worked out a rule that sheds once a queue holds twice what its pace can serve in time, which at ten times the peak is after 1.1 s.
But a scanner that meets a slow second fits that rule too, and would have had all its requests served. Telling the two apart needs the demand from before the backlog, which a queue does not have.

**Refusals are not charged to their lane.** A flood that replaces each refused request at once still costs the thread the time to read and refuse it.

## Beside `d796e2ab`, when a node is lost

Three nodes had a core each on a 32-core EPYC, with files in memory and a cache of 2 GiB. The busiest was away for 5 s at 600,000 requests a second from 9,000 clients (`tools/measure/failover`). The builds took turns. These are the requests that were shed.

| Fault | `d796e2ab` | With the fair queue and the fix of [bug 797](bugs/797-returned-machine-is-left-idle.md) |
|---|---|---|
| Frozen | 2,742,937; 1,152,550; 390,360 | 1,733,177; 0; 0 |
| Cut off | 2,643,118; 837,878; 583,275 | 1,795,337; 111,518; 0 |

So the new build shed less in each pair. Other benchmarks ran on the other cores, most of them during the first pair, in which both builds were slow before the fault. The queue's own part was not measured apart.

## Beside `d796e2ab`, in an overload

Three nodes shared two cores of a quiet EPYC, with files in memory, and 40 clients offered the standard mix. The builds took turns, each with its own client, and no answer was wrong.

| | `d796e2ab` | With the fair queue and the earlier shedding |
|---|---|---|
| Served of 450,000 a second, in thousands | 279; 394; 414 | 387; 427; 420 |
| Served of 3,500,000 | 315; 425; 448 | 365; 423; 453 |
| There, the p99 of those in ms | 261; 199; 208 | 201; 222; 196 |
| The median refusal over 8 s, in ms | 1,204; 1,163; 1,188 | 45; 46; 46 |
| Refusals within 250 ms | 38%; 39%; 38% | 81%; 76%; 76% |
| The p99 of 200 inserts a second beside it, none of which failed | 309; 214; 176 | 204; 301; 183 |

So the fair queue costs nothing that we can see, and it stays. These callers had one address and no TLS, so they shared one lane, and the runs do not show what it gains.

## Shedding before a deadline is missed

The slow refusals above are those of the first timeout. The demand from before a backlog, which a queue lacked, is now kept as the client's *best pace* (`client/flow/best_pace.rs`).
A fault leaves at most what that pace serves while it lasts. So a client that holds twice what it would serve in a whole timeout, and whose queues have grown for a second, is in an overload and sheds. At ten times the peak that is after about 1.5 s.

| Case | Why it is not shed |
|---|---|
| A failover, or a fall in capacity | The best pace is from before it |
| A scanner that meets a slow start | The pace counts only after 1,024 answers |
| A cold start that is improving | The pace counts only once it has stopped rising for 750 ms |
| One huge batch | Its queue does not keep growing |

We considered refusing only the newest calls, and keeping the backlog in case the overload ends. That serves more of a short one, but needs a second way of shedding, and leaves those calls waiting for their whole timeout.

**What still stands in the way** of refusing everything within 100 ms is that first second and a half, which is the other quarter of the refusals above. A milder overload takes longer, and must: twice the capacity for four seconds can all be served in time.
