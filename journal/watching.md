# Watching a cluster without slowing it

**The problem.** Operators need latency, hops and heat from every machine, and a console that shows a thousand. A pipelined request costs a few
microseconds in all, so two clock readings and a histogram for each would show. Only the designs that are called *chosen* were built. The others were
turned down on paper.

## Where to measure

- *In the protocol*, where a query already carries its time of arrival. But the machine's clock stands still within a turn, and the wait in the
  driver's mailbox, which is where overload shows, comes before it.
- *At the sockets* (chosen, `server/src/meter.rs`). This sees that wait, the requests that the gate refuses, and reads by followers, which the
  balancer's own sample of heat does not.

## Which requests

- *One at a time for each connection* needs no table. But while a machine stalls it takes one sample for thousands of slow requests, and hides the stall.
- *Every Nth* needs a mark that travels with the request through the machine, or a lookup for every reply.
- *By a hash of client and id* (chosen). The reply can tell by itself that it was not sampled. The share adapts each second, and a sample
  carries its weight.

Three nodes on 8 cores, 300,000 pipelined operations a second for 12 s, on a noisy box. The share is of `perf` samples over 6 s whose instruction came from the meter or
the chronicle, inlined or not. It leaves out their calls to the clock and to the hash table. We did not compare throughput with and without, since runs here differ by far more.

| Run | Share of the servers' CPU | Requests, estimated | Counted by the replicas |
|---|---|---|---|
| 1, with a stall of 2.3 s and 48,000 timeouts | 81 of 28,967: 0.28% | 3,592,624 | 3,582,723 |
| 2, of a later commit, with no errors | 122 of 42,693: 0.29% | 3,601,152 | 3,604,385 |

We did not find the cause of that stall. It made us notice that the machine's own thread wrote the log, to the same disk, and now had lines to write
at every election. The log has had a thread of its own since, and a test starts a node whose stderr is a full pipe.

## What a stale copy is, live

`check` counts stale copies by reading the whole tree, which no console can do each second. But anti-entropy already compares every level-1 copy with its
home once a second, and the upper levels with a neighbour's five times a second. Two counters there give the share that differs, for nothing. With
12 machines and 460 splits a second it was about 18%, and the mean request took 0.007 extra hops.

## Who gathers the console's figures

Gossip could carry them, but then every machine would pay always, for a page that is seldom open. The machine that serves the page takes the census that
`status` takes, only while someone waits, and rests 5 ms for each machine that it asked. With 300 idle machines on 16 cores, without TLS, in two runs of 9 s each:

| Viewers | CPU of the machine that serves them, ms a second | Of all 300 |
|---|---|---|
| 0 | 5, 6 | 1,992, 2,008 |
| 1 | 44, 43 | 2,057, 2,065 |
| 20 | 45, 43 | 2,076, 2,116 |

A picture of 300 machines has 91 kB, and a scrape took 3 ms. A thousand machines were tried only as a made-up answer of 350 kB, which Chromium drew in about 0.15 s.

## What we got wrong

- The first histograms had no `+Inf` bucket: we took the library to write the largest number so, and it wants infinity. Prometheus gives no quantile without one,
  so the test now asks it for a p99.
- `promtool check metrics` reads only the older text format, and finds fault with every OpenMetrics counter. A real scrape is the test.
- The alert rules took rates over one minute, which are empty at Prometheus's default interval. Their own tests showed it.

## A thousand machines

Beyond 18 machines, the console draws each as a square. This is the page fed with a made-up answer from 1,000, four of them down:

![A thousand machines in three zones, and their two thousand groups](figures/console-1000.png)

The manual of `e06e3247` gave these costs. Measuring takes about 0.3% of a machine's CPU. With 300 idle machines on one box and no TLS, the console cost the machine that served it 4% of a core, for one viewer and for twenty alike.
