# One window and one queue for each leader

## The problem

Elections take a tenth of a second and requests have five, yet requests failed when a busy machine did. In experiments on 12 and 24 nodes at `53923e61`, none of 92,703 failed requests had been sent.
The client had four brakes, each added for one case: a backlog that was shed after half the timeout, a detector of its growth, a limit for each connection, and a ration for a machine whose queue was full.

- The real timeout was 2.5 s, since a backlog that still grew then lost everything older than 50 ms.
- One limit served all ranges, so a frozen leader held the others up ([bug 56](bugs/56-dead-range-uses-up-a-callers-places.md)).
- The limit was fixed, so what was served in an overload took up to 4 s, and slow machines collapsed ([bug 89](bugs/89-queues-that-outlast-the-timeout.md)).
- Scanners took a slow leader for a dead proxy. One frozen zone caused 6,000 dials.

The simulator's clients had no backlog, which lived in the drivers. The queues are now in the router, so they run what ships.

## The design

[The protocol's page](client-retries.md#when-the-cluster-is-overloaded) has the rules, and `client/flow/` in the core crate has the code. These are the reasons.

**The machine says how long its queue is.** [An earlier window](back-pressure.md) went by the client's own measure of delay, and [refused two requests in five on a slow disk](bugs/60-window-and-slow-disks.md).
A latency that climbs looks exactly like a queue that builds. A machine reports a wait only when more than a turn's requests are waiting, so a cut cannot shrink its batches.

**A flow is a group, and not a connection.** Its window and queue then lie wholly in front of the router: an operation that waits has no attempt, timer or id, and is never moved when a leader changes.
The reads that go to followers count in the same window.

**A forecast changes only the order.** A cold start at a fifth of the demand and a fivefold overload are the same for their first seconds, so nothing is shed before an operation has really expired.
The usual rule, to turn to the newest whenever a queue stands, would not do. After a stall of 200 ms at 70% of the capacity, the oldest operation would wait for the whole queue, 670 ms where the order of arrival gives 200.
So a queue turns only if it cannot be served in time, and the forecast takes the better of two steps, so that a stall is not taken for growth.

**Two things are judged for the caller as a whole.** In an overload edges keep moving, and leave queues that get no new operations and are full of stale ones, while new queues begin that have yet to lose any.
So one expiry lets all of a caller's queues shed that have overflowed, and those send nothing stale while the caller's total is growing. A queue that met only a stall or a burst is spared both.

**Shedding comes in rounds.** A loader that keeps 10,000 calls under way has most of them in the queue, and would replace each refused one for ever. Between two rounds its total stays level, and an overload's does not.

**The generator keeps the queues itself,** with the same type. Ten times a peak of 500,000 leaves 22 million operations waiting, which as whole requests would take about 10 GB.

**A proxy answers a ping with a report of progress.** Older clients understand that too, so they no longer resend, though they still dial for a probe. A pong alone would keep clients at a proxy that is cut off from the cluster.

## Figures

In the simulator, three machines have one busy group that serves about 3,000 a second (`sim/tests/sim/windows.rs`). Offered ten times that for 6 s, they served 4,283 a second with a p99 of 271 ms, and a second later nothing failed
and the slowest answer took 16 ms. Kills, freezes and cuts at 70% failed nothing. The slowest answers took 141 to 503 ms, and 559 to 854 through proxies.

### On real nodes

**No run of the final code was on a quiet computer.** The one that was meant to be had 566 and 708 s of processor time withheld in 85 s, and is void: most of its fault runs were overloaded before their faults, and failed requests.
All had files in memory and no warm-up, and no answer was wrong. Twelve nodes, or three, shared two cores. A fault struck the four busiest nodes that share no group, for 5 s.

| Quiet EPYC | `dd5f42e6`, one run | An early version, without slow start, two runs |
|---|---|---|
| Scanners, 46,000/s, killed: failed; stall, ms | 1,118; 3,185 | 0, 0; 534, 1,781 |
| The same, frozen | 36; 2,709 | 0, 0; 1,315, 351 |
| Through proxies, 104,000/s: killed; frozen | 0; 143 and 593 | 0; 372, 261 and 302, 355 |
| Pipelined, 197,000/s, killed | 0; 1,791 | **0, 221,612; 3,368, 4,919** |
| The same, frozen | 0; 734 | 0, 0; 458, 616 |
| Ten times the peak, scanners: served; p99, ms; normal after, s | 57,000; 89; 0.2 | 69,000, 84,000; 41, 39; 0.2 |
| Pipelined, three nodes | 390,000; 287; 0.2 | 415,000, 503,000; 582, 467; 0.7, 0.5 |
| Pipelined, twelve nodes | 270,000; 627; 1.0 | 354,000, 401,000; **1,524, 2,474; 1.7, over 2** |
| 1,000,000/s at once on six nodes and eight cores: failed | 1,046,040 | 906,193, 811,076 |

These are single runs of `23a3ddfd`, which has the planner too, built without link-time optimisation, on a computer with a load of about 35 on 32 cores.

| Load | Result |
|---|---|
| Killed: scanners at 40,000/s; proxies at 60,000; pipelined at 150,000 | None failed. Stalls of **2,608, 1,645 and 1,006 ms**. The first two had stalls of a second before the fault |
| Frozen, the same | None failed. Stalls of **1,281**, 669 and 589 ms |
| Six nodes on nine cores at 500,000/s, the busiest killed | None failed. A stall of 89 ms |
| 3,000,000/s pipelined on three nodes | 460,000 served, p99 367 ms, normal after 0.5 s |
| 2,200,000/s pipelined on twelve | 321,000 served, **p99 2,392 ms**, normal after 0.3 s. No answer took over 500 ms after the fourth second |

### What is left

- The twelve nodes serve stale work in the first four seconds of an overload. With slow start for every flow, and before the planner, two runs had a p99 of 446 and 557 ms.
  Much of it comes from the window for keys without a route, which has since begun at its largest for the sake of clients behind proxies. In one run the p99 was 3,588 ms with 286,000 served.
  With a switch that began that window small too, two runs had 1,335 and 897 ms with 360,000 and 382,000. The client now does so once it knows any route.
  On real nodes that had 1,589 and 498 ms, with 272,000 and 365,000 served. What remains with it is the first two seconds, in which some leaders report waits of over a second,
  and the generator's operations that reach the router's queue because it guessed another range.
- The faults need five runs each on a quiet computer, after a warm-up. So do twenty kills at 700,000 a second.
- The generator takes about 6 µs an operation on a busy computer, so 2,500,000 a second needs 15 threads or more. We moved the router's timers and unsettled writes out of search trees, which had 13% of that, and did not measure the gain.
- Resending the oldest operations first after a failover gained nothing in the simulator, where the longest wait went from 492 to 502 ms. It might help where machines read their connections in turns, and [was taken later](scouts.md).

## What we got wrong

| What we tried | What happened | What we changed |
|---|---|---|
| Sizing the window by each answer at once | With turns of 400 ms, a model of one machine served a tenth of its capacity. The last few of a batch wait for a turn more, and spoke for all | An answer moves the size by one. The model now also reports whole turns, as machines do |
| Moving by one even when the delay nears the timeout | Later answers come too late to count, so a hidden queue was refilled every 6 s, and served 69% | That cut is made at once |
| No headroom beyond 20 ms | After an overload, a link of 1.1 s served 351 of the thirtieth burst of 4,000, since each burst queued for a moment | A quarter of the rest of the delay |
| Feedback only from operations with one attempt | A link of 2.75 s makes a second attempt of each, so 939 of 4,000 were served | The answer to the first attempt counts |
| Refusing what has less time than the last answer took | A hidden queue then drained completely before anything was sent again | The time shrinks with what is in flight |
| Choosing each waiting operation's key when it fell due | The generator ran 1.4 s late at 2,000,000 a second on a busy computer, with a tenth of its time in the shared marks | It guesses the range without them |
| Beginning each window at its largest | Twelve real nodes on two cores had a p99 of 1.5 to 2.5 s at ten times their peak. An edge moves to a group that was idle, and ten clients send it 16,384 requests each before its first report | Slow start, and doubling while answers are overdue, which a link that turns slow needs. The p99 fell to about 0.5 s, together with the next change |
| Deferring only in queues that had overflowed themselves | A queue that grew while its flooded leader said nothing looked like a stall's, and was served 2 s late | Once two have overflowed, all defer |
| Steps of 15 ms however long the queue | Batches of answers made a queue seem to overflow, and its oldest operations waited 3 s | A step is a quarter of the longest wait |
| Taking any prompt answer as leave to keep what was in flight | It undid each cut, and a full machine was sent the whole queue | Only what a silence has added is kept |

## Costs

- Early refusals begin after a whole timeout, where they began after half. Until then a client holds twice as much of an overload.
- An overload that is shorter than the timeout leaves work behind, which is served late or refused at its deadline. New calls go ahead of it.
- An excess of under a half is served in order until the queue is seconds long.
- While one range keeps a caller overloaded, another that overflows for 100 ms has its stale calls deferred or shed too.
- A new client's first burst leaves in rounds, from 1,024 for each leader.
- `max_in_flight` bounds each leader's calls, and not their sum. A load whose round trip takes over three quarters of its timeout is throttled.

## Replaced tests

All are in `client/tests/pressure.rs` of the core crate, unless another place is named. Its model drives the router alone, and reports its queue in milliseconds. The five `known_56_*` and `known_89_*` tests pass with their loads and assertions unchanged.
Each weakening follows from one decision, that nothing is shed before a deadline has been missed.

| Test | Change | As strict? |
|---|---|---|
| `an_overload_is_served_at_capacity_…`, `with_the_default_limit_…` | The onset lasts 5.5 s, not 3. A batch must be as large as a batch of answers, not up to four times that | **Weaker** in those two. Latencies of answers and refusals, and the throughput, are unchanged |
| `a_machine_whose_queue_is_full_is_kept_busy_…` | The onset lasts 5.5 s, not 2. A refusal may take 50 ms, not 1 | **Weaker** |
| `a_scanner_that_is_given_twice_what_it_can_send_…` | It drives the router. Refusals take 60 ms from 5.5 s on, not 50 ms from 3 s | **Weaker** |
| `a_short_steep_overload_…` | New calls must be quick from 0.5 s after it, and all is over after 4 s. It was 2.5 s with the tight limit. The default limit is tried with a queue that the machine reports, where it had 4.5 s with a hidden one | **Weaker** for what is left over, and stricter for new calls |
| `so_it_is_with_the_default_limit_however_slow_the_bottleneck` | Refusals must be quick from 18 s on, not 15, and it runs for 24 s | **Weaker** in that alone |
| `an_operation_expires_on_time_…`, `a_burst_that_meets_a_stall_…` | They drive the router | Yes |
| `requests_that_get_no_answer_hold_no_others_back` | Its machine teaches no route, as before. In all other tests of that file it now does | Yes |
| The router's other tests | Their client has no limit on what is in flight, as the router had none | Yes |
| `known_73_*`, in the simulator | It demands that nothing fails with eight seeds, where it searched a hundred for one that did | Stricter for those |
| The two tests of the client crate's `lane.rs` | Gone with that file. The scanner's test has the load of the first, and `a_call_that_is_dropped_while_it_waits_is_never_sent` replaces the second | As above; yes |
| `only_successes_say_that_the_queue_is_long`, `requests_that_wait_for_a_stopped_group_…` | They test the new field, and the closing of a clogged connection, since the flag and the limit are gone | Yes |

## The first attempt, which lost

It had a window for each group at each machine inside the router, a detector of surges and a cycle of shedding. Its last version is `journal/patches/windows.patch` at `621e0d2b`.
Staying with a proxy, the fix of bug 69 and the benchmark's causes of failure came from it.

### In the simulator

Three machines with one busy group, which serves about 3,000 a second (`windows.rs`). *After* is its first version.

| | Before | After |
|---|---|---|
| Ten times that for 6 s: served a second; p99 | 3,520; 4,008 ms | 4,392; 342 ms |
| The second second afterwards, at half the peak: served; failed | 196; 6,879 | 1,501; 0 |
| 50 clients of proxies, and the leader freezes: dials | 96 | 0 |
| A proxy is cut off from the cluster: p99; slowest | 141; 216 ms | **434; 968 ms** |

Kills, freezes and cuts at 70% of the peak failed nothing there before either, for want of the backlog. `a_shortfall_for_most_of_the_timeout_refuses_nothing` guards that case in the router's own tests.

### On real nodes

Twelve nodes shared two cores of a quiet EPYC, with files in memory. `3e73f1c4` and the patch's first version took turns. The peaks are those that `tools/measure/overload` found for the former.
Each fault struck the four busiest nodes that share no group, for 5 s, at 70% of the peak. **No request failed in a fault with either build,** so this rig did not reproduce the refusals. No answer was wrong in a fault.
The host withheld 10 s of processor time from the patch's first run, and under 1 s from the others.

| Longest stall, ms | Before | First version |
|---|---|---|
| Scanners, 46,000/s: freeze; kill | 851, 526, 321; 206, 133, 260 | 1,454, 426, 354; 2,506, 341, 278 |
| The same with `--in-flight 8` | | 1,072, 543, 431; 176, 149, 142 |
| Through proxies, 104,000/s | 390, 548, 241; 121, 81, 73 | 439, 345, 382; 160, 228, 71 |
| Pipelined, 197,000/s | 521, 333, 463; 880, 931, 375 | 1,108, 566, 446; 2,231, 985, 1,284 |
| Six nodes on 12 cores and a disk, 700,000/s, one killed | 48, 143, 98 | 133, 203, 197 |

| Ten times the peak for 8 s | Before | First version |
|---|---|---|
| Scanners: % of the peak; p99, ms; normal after, s | 105 to 123; 156 to 168; 0.2 to 0.3 | 104 to 126; 107 to 124; 0.3 to 0.5 |
| Pipelined | 143 to 164; 676 to 840; 0.8 to 1.3 | **103 to 108; 5,014; not within 2** |

A second version added the wait in the socket, and deferred stale work while a caller asked for twice what it sent. In one run on a busy computer, with three nodes on one core, it was still worse than `53923e61`:
124,000 served with a p99 of 3,998 ms, against 168,000 and 737. Requests took about 0.5 s from their sending, and stale ones were still sent.

### What we got wrong

| What we tried | What happened | What we changed |
|---|---|---|
| Cutting only once the delay had passed its target | The surge's p99 was 1,047 ms | Any reported wait sizes the window (663 ms) |
| Measuring the pace for 100 ms before turning to the newest | That was the rest of those 663 ms | 25 ms |
| Letting a reported wait also raise the window at once | With queues of 512, shorter than the target, machines were kept busy refusing, and served 83% of their peak | At most doubling in a round trip |
| Judging each queue alone, and reporting only the machine's own queue | Every simulated test passed. On real nodes a tenfold overload had a p99 of 5 s, where the old client had 0.8 | The surge, the wait in the socket, and a quarter in place of the whole of the other delay as headroom. We did not measure these apart |
| Looking one second ahead for growth | At twice the capacity, the p99 was 1,986 ms | One timeout ahead (under 250 ms) |
| Keeping a window's worth of operations while shedding | With a hidden queue, refusals took 2.6 s | Keeping one |
| Noting the queue's length as operations arrived | The length that renews the shedding grew by a quarter each second | Noting it after the refusals |

## A panic that torture found

The total forecast began afresh when the queues emptied, and the baseline of the shedding did not. The next overload then subtracted a larger count from a smaller one. Both are now forgotten together (`an_overload_that_follows_an_idle_moment_is_measured_afresh`).
