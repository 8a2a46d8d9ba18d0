# One window and one queue for each leader

**The windows and queues are not merged.** They are in [patches/windows.patch](patches/windows.patch), and [What is left](#what-is-left) says why. Bugs 56 and 89 stay open.
These parts of the patch are merged: staying with a proxy, the fix of bug 69, the benchmark's causes of failure, `--in-flight` and wait for dials, and `--victims` and `--fail-for` in `tools/measure`.

## The problem

Elections take a tenth of a second and requests have five, yet requests failed when a busy machine did. In experiments on 12 and 24 nodes at `53923e61`, none of 92,703 failed requests had been sent.
The client had four brakes, each added for one case: a backlog that was shed after half the timeout, a detector of its growth, a limit for each connection, and a ration for a machine whose queue was full.

- The real timeout was 2.5 s, since a backlog that still grew then lost everything older than 50 ms.
- One limit served all ranges, so a frozen leader held the others up ([bug 56](bug-56-dead-range-uses-up-a-callers-places.md)).
- The limit was fixed, so what was served in an overload took up to 4 s, and slow machines collapsed ([bug 89](bug-89-queues-that-outlast-the-timeout.md)).
- Scanners took a slow leader for a dead proxy. One frozen zone caused 6,000 dials.

The simulator's clients had no backlog, which lived in the drivers. The patch queues in the router, so they run what ships.

## The design

The patch's change to the protocol's page has the rules. These are the reasons, and the options that we rejected on paper.

**The machine says how long its queue is.** [An earlier window](back-pressure.md) went by the client's own measure of delay, and [refused two requests in five on a slow disk](bug-60-window-and-slow-disks.md).
A latency that climbs looks exactly like a queue that builds, so no filter of the least delay would cure that. A machine reports a wait only when more than a whole turn's requests are waiting, so a cut cannot shrink its batches.
For queues that it does not see, and for machines of format 7, the window is also bounded by three quarters of the timeout. With half, a link of 3 s could not carry a load whose timeout is 5 s.

**A request is in flight only until a later one is answered.** Behind a proxy the client knows no ranges, and this is what keeps a dead one from filling the window.

**A forecast changes only the order.** A cold start at a fifth of the demand and a fivefold overload are the same for their first seconds. Refusing what the present pace cannot serve would fail the first.
Refusing only at the deadline would leave five seconds of stale work after the second. So the queue turns to the newest at once, which costs nothing if the forecast is wrong, and sheds only after a real expiry.

**One thing is judged for the caller as a whole.** In a surge edges keep moving, and leave queues that no longer overflow and are full of stale work. So while a caller keeps asking for more than it sends,
any queue that has itself fallen behind defers what is stale (`surge.rs`). A queue that only met a stall or a burst does not.

**Shedding must prove itself again every second.** With small windows, a loader that keeps 10,000 calls under way has most of them in the queue. Once shed, it would replace each refused call, and be shed for ever.

**A proxy answers a ping with a report of progress.** Older clients understand that too, so they no longer resend, though they still dial for a probe. A pong alone would keep clients at a proxy that is cut off from the cluster.

## In the simulator

Three machines with one busy group, which serves about 3,000 a second (`windows.rs` among the patch's tests). *After* is its first version.

| | Before | After |
|---|---|---|
| Ten times that for 6 s: served a second; p99 | 3,520; 4,008 ms | 4,392; 342 ms |
| The second second afterwards, at half the peak: served; failed | 196; 6,879 | 1,501; 0 |
| 50 clients of proxies, and the leader freezes: dials | 96 | 0 |
| A proxy is cut off from the cluster: p99; slowest | 141; 216 ms | **434; 968 ms** |

Kills, freezes and cuts at 70% of the peak failed nothing there before either, for want of the backlog. `a_shortfall_for_most_of_the_timeout_refuses_nothing` guards that case in the router's own tests.

## On real nodes

Twelve nodes shared two cores of a quiet EPYC, with files in memory. `3e73f1c4` and the patch's first version took turns. The peaks are those that `tools/overload` found for the former.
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

## What is left

The patch is a third version, whose surge begins at a quarter more, and whose windows have less headroom. It has not been run on real nodes.

- Measure the pipelined overload again. It must be no worse than before.
- `overload_does_not_feed_itself_on_slow_cores` fails with it, with 1.44 hops where 1.2 are allowed. It passed with the second version. We suspect retries of requests that a short queue refuses.
- A turn of 2,048 requests is long on a slow core, and a request needs several. No window can shorten that, so a turn probably needs a bound in time.

## What we got wrong

| What we tried | What happened | What we changed |
|---|---|---|
| Cutting only once the delay had passed its target | The surge's p99 was 1,047 ms | Any reported wait sizes the window (663 ms) |
| Measuring the pace for 100 ms before turning to the newest | That was the rest of those 663 ms | 25 ms |
| Letting a reported wait also raise the window at once | With queues of 512, shorter than the target, machines were kept busy refusing, and served 83% of their peak | At most doubling in a round trip |
| Judging each queue alone, and reporting only the machine's own queue | Every simulated test passed. On real nodes a tenfold overload had a p99 of 5 s, where the old client had 0.8 | The surge, the wait in the socket, and a quarter in place of the whole of the other delay as headroom. We did not measure these apart |
| Looking one second ahead for growth | At twice the capacity, the p99 was 1,986 ms | One timeout ahead (under 250 ms) |
| Keeping a window's worth of operations while shedding | With a hidden queue, refusals took 2.6 s | Keeping one |
| Noting the queue's length as operations arrived | The length that renews the shedding grew by a quarter each second | Noting it after the refusals |

## Costs

Of these, only the later leaving of a proxy applies without the patch.

- Early refusals begin after a whole timeout, where they began after half. Until then a client holds twice as much of an overload.
- An overload that is shorter than the timeout leaves work behind, which is served late or refused at its deadline. New calls go ahead of it while it overflows.
- While one range keeps a caller in a surge, another that falls behind has its stale calls deferred too.
- Clients leave a proxy that is cut off, or frozen, later than they did.
- `max_in_flight` bounds each leader's calls, and not their sum.
- A load whose round trip takes over three quarters of its timeout is throttled.

## Tests that the patch replaces

All are in `client/tests/pressure.rs` of the core crate, unless another place is named. The `known_56_*` and `known_89_*` tests pass with it, with their loads and assertions unchanged.

| Test | Change | As strict? |
|---|---|---|
| `an_overload_is_served_at_capacity_…`, `with_the_default_limit_…` | The onset lasts 5.5 s, not 3. A refusal may take 70 ms, not 50. A batch must be as large as a batch of answers, not up to four times that | **Weaker.** Shedding after half the timeout was the fault. The served latencies and the throughput are unchanged |
| `a_machine_whose_queue_is_full_is_kept_busy_…` | The onset lasts 5.5 s, not 2. A refusal may take 70 ms, not 1 | **Weaker,** likewise |
| `a_scanner_that_is_given_twice_what_it_can_send_…` | Refusals take 100 ms from 5.5 s on, not 50 ms from 3 s | **Weaker,** likewise |
| `a_short_steep_overload_…` | Recovery may take 4 s, not 2.5, with the tight limit. With the default limit it may take 5.5 s, not 4.5, if the queue is hidden, and 4 s in a new case where it is not | **Weaker,** likewise |
| `so_it_is_with_the_default_limit_however_slow_the_bottleneck` | Refusals must be quick from 21 s on, not 15, and it runs for 27 s. The tenfold overload of its fastest machine is left out, since it would pass ten million operations through the router | **Weaker** in those two. Its throughput and its clean refusals are unchanged |
| `a_machine_that_times_its_queue_…`, which is new | It first demanded a p99 of 150 ms. Once no report could more than halve a window, one case had 236 | It has the 250 ms of the older tests |
| `an_operation_expires_on_time_behind_one_that_has_longer` | It drives the router, which now keeps those deadlines | Yes |
| The two tests of the client crate's `lane.rs` | Gone with that file. The scanner's test above has the load of the first, and `a_call_that_is_dropped_while_it_waits_is_never_sent` replaces the second | As above; yes |
