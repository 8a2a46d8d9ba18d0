# Back pressure that keeps batches whole

*The window that this entry describes has since been [taken out](bugs/60-window-and-slow-disks.md). The backlog and the machines' refusals remain.*

**The problem.** Offered more than it could serve, a cluster answered late and refused little. An outside review offered 900,000 operations a second to three nodes, from scanners with
connections of their own: 400,000 were served, none was refused early, and the median request timed out. Our own first run (three nodes on two cores, 40 pipelined clients, ten times the peak) served 74% of the
peak with a p99 of 5 s, and had not recovered 3 s later. The review also tried the two usual cures. Shedding by age halved what was served, and a fixed client window cut it by 60%, because both shrink batches.

Two things followed from reading the code. A scanner has one request in flight, so its excess never reaches a machine, and only the client can refuse it. And for its first seconds an overload looks exactly like a
cold start, in which nothing may be refused.

## The design

| Part | What it does |
|---|---|
| `client/window.rs` | Limits what is in flight, so that the quickest answer of each round trip queues for about 25 ms. The client measures that itself, so a queue in a kernel or a network counts too |
| `client/backlog.rs` | Holds the rest. It refills the window a quarter at a time, sends the newest first while it grows, and sheds once it has grown for half the timeout |
| `machine/overload/intake.rs` | Refuses a request whose deadline the machine's queue would outlast, and a flood when the queue is full. Forwarded requests are judged alike |

The router, the Rust client (and so gRPC, Python and proxies) and the load generator all use the one `Backlog`. The server's gate, which cut a standing queue to 4,096, is gone.

We chose these on paper, and did not build the alternatives:

- **Delay measured by the client, not credits from the server** (Breakwater). A server cannot see a queue in the network, and credits would do nothing for a scanner, whose window is already one.
- **One window for a client, not one for each machine.** That keeps the mix of requests as it is at the peak, and lets a request be refused before it is built. The price is under *Limits*.
- **Newest first, before anything is refused.** In order, everything that is served during the 2.5 s of doubt would be late, which is a quarter of a 10 s run.

## What we got wrong

These runs are single ones, of 7 s, on a shared box, with 40 pipelined clients. The p99 is that of what was served, over the whole run.

| What we tried | What happened | What we changed |
|---|---|---|
| Newest first, with old operations sent whenever there was room | Three nodes, twice the peak: p99 2,015 ms | Stale operations wait until the overload is over |
| A window computed afresh each period by Little's law | p99 1,983 ms. Some clients got all that they asked for, took that for the end of the overload, and sent their old backlog | Growth by the square root of the window |
| That, with gentle cuts | p99 1,352 ms. Clients were served from 3,000 to 24,000 a second | A backlog stays deferred while the window is being cut (133 ms), and cuts are of 30% (124 ms; 7,000 to 19,000) |
| The least delay of a period, however few answers it had | Thirty nodes on two cores: p99 1,614 ms. The least of few is nearly their mean, so a small window shrank further | A period has 256 answers, or lasts 250 ms (342 ms) |
| No limit until the first late answer | There, at ten times the peak, 160,000 requests were out by then: p99 1,114 and 2,392 ms | The window starts at 256 (255 and 1,704 ms) |
| Lifting the limit when cuts do not help | That was the 1,704 ms. It seems that one client's flood made the next give up too | The delay only becomes part of the base (494 and 422 ms, on a box that was badly overloaded) |
| A floor of 32 | Sixty nodes served a fifth less than with no window (below) | 32 for each machine in use |
| Going by delay alone | The simulator's `overload_does_not_feed_itself` failed with 1.31 hops. Its machines queue only 512 requests, so they refused before the delay reached the target, and clients retried. With a long queue, six seeds had 1.00 | A refusal cuts the window too (1.00 to 1.07 over eight seeds). This came after the figures below |

## Figures

`tools/measure/overload`, on a quiet 32-core EPYC, with the nodes on 4 cores and the generator on the rest. The build had no LTO, and had right edges gathered. Each is one run of 10 s from new clients.
Every answer was checked and none was wrong. There was no election, and every failure was a clean refusal. The floor was still 32.

| | Peak | Served at 2, 4 and 10 times that | p99 of those, ms | Hops | Normal after, s |
|---|---|---|---|---|---|
| 3 nodes, 40 pipelined clients | 564,000 | 604,000; 618,000; 602,000 | 110; 104; 110 | 1.00 | 0.2 |
| 3 nodes, 9,000 scanners | 130,000 | 127,000; 189,000; 200,000 | 209; 140; 164 | 1.01 | 0.2 to 0.3 |
| 60 nodes, 40 pipelined clients | 169,000 | 193,000; 199,000; 189,000 | 426; 518; 281 | 1.02 to 1.03 | 0.1 to 0.2 |

The search for the peak has steps of 3 s, and stops at the first that falls short. It evidently stopped low for the scanners, so the first of their overloads served only 64% of the best that was seen.
Three quarters of the refusals came within 250 ms, with a median of 50 to 70 ms. The others are those of the first 2.5 s.

Three variants, on the 60 nodes:

| | Peak | Served at 2 and 10 times 169,000 | p99, ms | Normal after, s |
|---|---|---|---|---|
| As above | 169,000 | 193,000; 189,000 | 426; 281 | 0.1; 0.2 |
| Each answer releases one request | | 155,000; 208,000 | 338; 406 | over 2; 0.3 |
| A target of 80 ms | | 212,000; 307,000 | 2,458; 1,262 | 0.8; 0.6 |
| No window, but the generator's 4,096 | 236,000 | 239,000 at twice its own peak | 4,522 | over 2 |

So on a crowded box the window does cost throughput, and these runs are too few to show what refilling by quarters gives.

With the floor raised, in another sitting. Again no answer was wrong, and every failure was a clean refusal.

| | Peak | Served at 2, 4 and 10 times that | p99 of those, ms | Hops | Normal after, s |
|---|---|---|---|---|---|
| 3 nodes, 40 pipelined clients | 721,000 | 724,000; 697,000; 621,000 (86%) | 109; 88; 108 | 1.00 | 0.2; 0.7; 0.2 |
| 60 nodes, 40 pipelined clients | 222,000 | 246,000; 256,000; 265,000 | 545; 455; 336 | 1.06 to 1.07 | **not within the 2 s watched**; 0.4; 0.8 |
| The same, with the windowless peak given | 236,000 | **193,000 (82%)**; 266,000; 301,000 | 713; 422; 713 | 1.03 to 1.05 | not judged |

The last row began with no search, so its cluster had had only 6 s of load before the first overload. Its calm run was too slow to define *normal*. Its last run had one election.

## Limits

- **The window trades throughput for latency where one round of turns takes longer than its target.** In the simulator (12 machines on 2 cores, costs fifty times the real ones, offered 16,000 and 32,000) it serves 4,100 to 6,400
  a second, against 8,000 to 8,700 with no window a few commits earlier. Both were before right edges were gathered.
- **An overload that is mild, or shorter than half the timeout, is served late and not refused.** The p99 was 1.7 to 3.2 s in the search's last steps. That is the price of refusing nothing in a cold start.
- **A cold start that lasts longer than half the timeout is shed.** In that simulated test, a step from 1,000 to 16,000 a second failed some operations in five seeds of eight: 1, 6, 16, 149 and 3,147.
- **One slow machine can fill a client's window**, if it has a large share of that client's requests. The others then wait too.
- **A client that ignores delay can keep 65,536 requests queued**, where the gate allowed 4,096, and everybody waits behind them.
- **Machines do not count what clients refuse.**
- `ration.rs` stays, since it gathers batches on a crowded box and refuses nothing. So does the rule for retrying a machine's own refusals (`client/backoff.rs`).
