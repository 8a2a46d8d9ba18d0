# Sixty machines

[figures-before-format-8](figures-before-format-8.md#sixty-machines) has the results, and says what the machines were. This is how we chose the runs, and what we learned. Each figure is of one run.
We asked for over 300 machines, and got 60 in several lots.

## Where the time goes

An earlier run had a p99 of 65 ms, and we did not know whose it was. So two generators pinged every machine throughout, with the kernel's timestamps, and each machine noted
what its node, its tunnel and its host took.

**The floor**, with `examples/echo.rs` on one machine and 1,500 connections. The latencies are those of four of the six generators.

| Offered | Echoed | Median, ms | p99, ms | The tunnel's thread |
|---|---|---|---|---|
| 42,000 | all | 4.2 | 13 | 69% busy |
| 85,000 | all | 5.9 | 84 | 93% |
| 120,000 | 93,000 | 1,036 | 3,441 | 95% |

So the busiest depot fills a tunnel before a single byte is replicated. Thirty echo servers took 500,000 a second from six generators with a median of 4.3 ms and a p99 of 537,
with the generators' tunnels 86 to 98% busy.

**Scanners with their own connections**, at `fb53e49`:

| Machines | Generators | Offered | Served | Ping: median and p99, ms |
|---|---|---|---|---|
| 30, with 30 million records | 14, of which 8 were also nodes of two cores | 125,000 | all, with a p99 of 184 ms | 4.3, 33 |
| | | 250,000 | 203,000 | 6.5, 72 |
| | | 500,000 | 272,000 | 7.3, 61 |
| 30, with 375 million | 30 | 500,000 | 309,000 | 3.2, 49 |
| 45, with 562 million | 15 | 500,000 | 345,000 | 11.3, 26 |

In the last, requests timed from their sending took 13 to 29 ms at the median and 49 to 84 at p99, depending on the group. That is about two pings, which is what a request needs.
In the one before, the generators were lightly loaded and most pings were quick, but one machine's took 32 ms and another's 20. We did not time that run by group.
A node used 60 to 80% of a core, and its machine 200%: the rest was mostly the tunnel's.

**Considered and not built:** sending scanners' reads to followers. It would spread the busiest depot over three tunnels, but each read would still take two round trips, and the
other depots were missing their rate too.

So the ten minutes had a mixed load. With a quarter of the requests timing out anyway, nobody could have seen what a fault costs. We began that run at `fb53e49`, saw the busiest
edge move every second or two, and stopped it after about a minute and before any fault, since `f436632` had been written for just that. It was begun again at `9cccc75`, on the same data.

## What is ours, and not fixed

**Balance returns a hot edge to a machine that cannot bear it.** One machine's host withheld 54% of its time, and its pings took 21 ms. It had over 45,000 requests a second in some
six spells of the first 240 s. In the one generator that counted by group, every failure outside the outage was in that machine's groups. The busiest machine changed 113 times in 600 s, so the edge
did not always stay its ten seconds. We suppose that the starved machine looks idle once it has shed its load, and that its handicap fades too soon, but did not test that.

**Overload feeds itself in a large cluster.** With bursts every 200 ms, 41 machines served 50,000 a second each, with no failure. Offered 70,000, they served 45,000:

| Offered to each | Served by each | Packets that one receives a second | Its tunnel's thread | Hops |
|---|---|---|---|---|
| 50,000 | all | 15,000 to 17,000 | 37 to 51% busy | 1.04 |
| 70,000 | 45,000 | 46,000 to 54,000 | 73 to 81% | 1.50 |

The packets and tunnels are those of five of the machines. We know of two things that would do this, and have not told them apart. A generator whose window is full sends a request for each answer, so its
batches fall apart. And a client that finds a machine silent or overloaded asks another, which forwards the request. Three machines show almost none of it: 1.04 hops when overloaded.

**Some scanners stayed behind.** From 290 to 460 s of the ten minutes, some 50 requests a second timed out unsent, spread over all the generators. It began during the repair and outlasted it. We did not find out why.

## The peak, as first tried

At `fb53e49`, with each node held to one core, no preload, and six generators of eight cores. Eight of the thirty had two cores.

| Machines | Highest rate with no failure | Most served |
|---|---|---|
| 3 | 390,000 | 499,000 |
| 9 | none: 1,353 failed at 450,000 | 1,022,000 |
| 30 | none: 40% failed at 1,500,000, on a new cluster | 1,120,000 |

At 30 the generators' tunnels were 80 to 96% busy. So we gave every machine a generator, preloaded so that the edges began spread out, and left out the starved machine. That doubled the figure. We then guessed that
longer bursts would raise it again, and they did not. Thirty and 44 machines both stopped at 2.2 million, so the hosts that they shared may be a limit too.

## Adding the records up

An outage leaves inserts whose outcome nobody knows, so `check`'s count could not be compared exactly with what was acknowledged. `bench --read-back` now looks for those keys, and reports
`in_doubt` and `in_doubt_found` in its JSON. The count then added up. `status` showed 5,292 records more than `check`, as it may after [overwrites of leaves on disk](leaves-without-reads.md).
