# The peak, and failures, on separate machines

## The questions

One box has no limit on a machine's network, shares its cores and its disk among all nodes, and cannot cut a host's power. So it has left these open.

1. What do three small hosts serve, with equal depots and with a single one? The busiest depot needs 425,000 a second at the seasonal peak. What does a bare echo reach on them? This needs three hosts and four generators.
2. Is the peak of 30 machines ten times that of three? It [was](sixty-machines.md) 40% of that. Do they serve 2,500,000 a second of the standard workload with no refusal? This needs 30 hosts, and generators to match.
3. Does a host's loss of power, or a zone that is cut off, fail a request on 300 nodes with 4 billion records ([bug 73](bugs/73-large-clusters.md))? The 30 hosts rehearse it.
4. The rehearsal refused requests at hosts with steal time, which one box cannot show. Does a planner that avoids those hosts, and that leaves the busiest depot in place, cure that and the refusals at the seasonal peak? This needs the 30 hosts again.
5. Scans, handoffs and the generator's queues have changed since. What are the peaks now, and why does the planner still move the busiest depot? This needs the 30 hosts once more, with a log of the plans.
6. The plans moved false edges inside the busiest depot. Does it help to leave those alone, or to have machines to spare? Is the peak of 30 machines bound by their network? This needs 72 hosts: 48 and 24 generators, or 30 and 42 generators.
7. A moved depot now keeps its followers' help, and a strained cluster makes no optional moves ([at-the-limit](at-the-limit.md)). That leaves [three questions](#the-seventh-lot), for 30 hosts and 24 generators.
   - Are 2,500,000 pipelined requests a second now served with no refusal, three times? Only if 30 hosts do not serve them are 18 added, for a comparison with the earlier 48.
   - Is the peak of 30 machines with equal depots now 80% of ten times that of three?
   - Does a loss of power of the *busiest* host, or a zone that is then cut off, fail a request or stall one for over a second? The load is 500,000 a second from 9,000 scanners with TLS, through proxies. The last loss of power missed that host. This needs little data.

## The hosts

They were virtual machines with four EPYC processors and 8 GiB for data. Traffic went through a tunnel that took up to 1.7 of those processors. `tools/measure/fleet` ran everything, with TLS, and with default settings unless a row says otherwise.
Generators and proxies had hosts of their own. Builds had 16 codegen units. **Each figure is of one run, and each lot of hosts had other neighbours.** No answer was wrong.

A round trip took 2 to 3 ms, with a p99 of 13 to 17, and about 11 ms under millions of requests. The hypervisors withheld 10 to 25% of the time that the servers wanted, and over half from some hosts, in spells of seconds or minutes. That is called *steal time*.

| A bare echo without TLS, with the workload's sizes | Offered a second | Echoed |
|---|---|---|
| One host, pipelined | 1,000,000 | all, which is 600 MB/s |
| One host, 9,000 scanners | 100,000 | 95,000, and its tunnel was full |
| 62 pairs of hosts, scanners | 1,240,000 | all, with a median of 3.4 ms and a p99 of 42 |
| 24 pairs, pipelined | 8,000,000 | 6,300,000 |
| 30 hosts and 42 generators, pipelined, in another lot | 12,000,000 | 11,700,000 |

The first six lots took 2, 27, 79, 15, 36 and 188 core-hours, or 347 in all. About 45 of the third's were idle after its last load, whose faults were never made. The fifth lost its last four runs, since hosts that sat one run out joined it with the next one's command.

## The peak, with equal depots

Values have 100 bytes, and clients are pipelined. The figure is what was served in a steady overload, in millions a second.

| Build | 3 hosts | 30 hosts | Share of ten times as much |
|---|---|---|---|
| `7f1aaccd` | 0.68 | 5.1 | 75% |
| `abba72ba` with the cost of steal time. By default three nodes have three shards each, and thirty have one | 1.01, 0.97, 0.89 | 5.3 | **55%** |
| `52797312` with `--shards 3` and 42 generators | | 4.0 | |

The aim of 80% is missed. With one shard, each machine's thread was 97 to 99% busy. Three shards were worse, and refused 489,000 requests of a load of 3,000,000 a second. In their overload 2.3 million requests waited for handoffs. We did not find why.
We first took the network for the limit, since the first echo and both peaks stopped at 3.8 to 3.95 GB/s. The last lot echoed 7.1 GB/s and still served only 4.0 million, so it was not the limit there. One shard was not run on that lot.

## The seasonal peak

One depot on three hosts got 470,000 a second at `7f1aaccd`, with followers serving reads and all three threads full. It needs 425,000, so a backlog takes ten times as long to work off as a stall takes to make it.
Each of these runs offered 1,500,000 a second for 6 or 8 s, **of which none was ever refused**. New clients then offered 2,500,000 for 20 or 25 s.

| Hosts | Build | Requests that failed, of 50 or 62.5 million |
|---|---|---|
| 30 | `7f1aaccd` | 60,153. Then 199,490 of 30 million that were sent in bursts every 4 ms. Of 3,500,000 a second, 3,100,000 were served |
| 30 | With the cost of steal time and the price of a full spot; without both; with both | 933,214; 996,340; 1,028 |
| 30 | `abba72ba` with both | 939,698 and 2,181,934 |
| 48 | `50cdc405` with the cost of steal time. False edges stay; they move | **0**; 164,693 |
| 48 | `52797312`, in which they stay | 604,704 and 913,755 |

So **the peak was served without a refusal in one run of three** of that design. Where we counted them by depot, nine in ten failures or more were the busiest one's.

- **The price of a full spot lost.** The planner moved the busiest depot three times in 20 s. We priced such a move higher, and counted more work for its followers ([the patch](patches/price-of-a-full-spot.patch)). The depot moved as often, and the patch's test passes without it.
- **False edges.** A log of the plans showed why. Requests that clients have held back arrive behind the edge, and turned its two spots into 13. Those were moved up to three times a second. They now stay while their machine has a backlog, if their depot has most of the group's requests.
  The one pair of runs above is all the evidence for that. Its only test is of how such spots are told from others.
- **What to try next** is to give that depot more than one group, or to make its reads cheaper. Ten percent to spare is less than these hosts lose to their neighbours.

## Scanners, and failures

9,000 scanners offered 500,000 a second through proxies, with values of 16 bytes. Each has one request in flight, so **it falls behind whenever its mean latency passes 18 ms.** Two round trips and a proxy take 7 to 10.

**The rehearsal** had 120 nodes on 30 hosts and 300 million records, at `7f1aaccd`. In 110 s, 759,771 requests were refused unsent, about half of them before the zone was cut off. The busiest depot's leader lost power, and none of that depot's requests failed.
A host with two processors stolen led up to 48,000 requests a second for a minute as a fit machine, and refusals ended when its steal time dipped. No thread's own account shows steal time.

**So the planner now counts it,** for a group's leader and its best follower. We chose it over the measured latency because it is known of idle hosts, and depends far less on where the load is. These runs had 144 nodes on 36 hosts, and no fault.

| | Seconds | Refused | p99, ms | Handoffs |
|---|---|---|---|---|
| Without the cost | 50 | 9,545 | 1,028 | 339 |
| With it | 50 | 2,698 | 459 | 753 |
| With it, again | 90 | 125,151, of which 96% at two generators whose own hosts had steal time | 1,311 | 1,686 |
| With it, and busy leaders always ask both followers | 50 | 0 | 322 | 617 |

That is within the noise of these hosts. The last change cost 15% more packets, and is not kept. It is one more condition at the top of `choose_spares`.

**The full size** was run once, at `52797312`: 300 nodes on 100 hosts, and 24 generators on the hosts that had had the least steal time in an echo. Four billion records were loaded in 224 s. The fullest disk held 6.5 GB, so 78 such hosts would not do.

| Load | Refused | Median; p99, ms | Longest stall, ms | Handoffs a second |
|---|---|---|---|---|
| 40 s, straight after loading | 0 | 7.1; 500 | 4,283 | 55 |
| 600 s, with both faults | **639,431, or 0.21%** | 7.3; 352 | 5,123 | 26 |
| 150 s with `--in-flight 8`, and no fault | 0 | 7.3; 38 | 222 | 14 |

All 94.8 million keys that the first two had written were read back. `check` took 18 s, and counted 4,094,843,795 records, which is exactly what had been loaded and inserted.

- **A host lost power** at 344 s, in silence, and started again 32 s later. No request failed, and the slowest took 1.3 s. **It was no longer the busiest host:** the planner had moved that depot about 8 s earlier. So only the rehearsal has tried that case.
- **A zone was cut off** from 435 to 495 s. No request failed. The slowest took 0.8 s at the cut, and up to 3.9 s later, at generators with steal time.
- **The refusals came in four other spells, at six generators whose own hosts were starved.** Of the 1,440 spans of ten seconds at a generator, 76 had a processor or more stolen, and those had all but 7 of the refusals.
  The third load had 24 such spans of 360, and eight requests in flight rode them out.

So the aim of no failure and no stall over a second is missed, and the share is worse than [the earlier 0.012%](three-hundred-nodes.md). Those hosts had 6 processors stolen in all, and these had 38.
**The cost of steal time has a price:** 26 handoffs a second, where the earlier run had 5. We did not run this size without it, so not all of that need be its own. [A later analysis](at-the-limit.md#steal-time) put its part at about 8.

## The seventh lot

These are all its runs, at `d88c33b3`. It had 54 hosts, and 72 for its last three runs, and took 17 minutes and 66 core-hours. We ran no echo, and did not choose the generators' hosts. No answer was wrong.
Under the two highest loads, with default settings, its 30 hosts had 5 to 8 processors stolen, where `abba72ba`'s had 9 to 13. The older build was not run here, so **no difference from the earlier lots is shown to be the code's.**

### The seasonal peak is still missed

Each run had a new cluster with 10 million records. It was offered 1,500,000 requests a second for 6 s, of which none failed, and then 2,500,000 for 25 s.

| Hosts | Failed, of 62.5 million | Of those, at the busiest depot | Median; p99, ms | Longest stall, ms | Waits for handoffs |
|---|---|---|---|---|---|
| 30 | **0** | | 38; 381 | 3,167 | 49,978 |
| 30 | **0** | | 38; 573 | 2,973 | 25,176 |
| 30 | 728,480, or 1.2% | 716,479 | 37; 5,014 | 6,814 | 171,543 |
| 48 | 326,307, or 0.5% | 326,194 | 34; 3,752 | 8,047 | 135,544 |
| 48 | 200,047, or 0.3% | 193,743 | 33; 3,424 | 5,488 | 76,875 |
| 48 | **1,893,395, or 3.0%** | 1,873,038 | 36; 5,014 | 9,704 | 293,682 |

Nearly all were refused unsent. In the last run, though, 155,762 failed for other causes, mostly full queues at the machines, and some of those with an unknown outcome.

- **More hosts did not help.** The 48 had 10 to 14 processors stolen.
- **One group can carry the depot while it stays there.** In both clean runs one node was the busiest from the fifth second on, and reported a load of up to 506,000 a second. Their longest stalls came in the first nine seconds.
- **Once a run had begun to fail, another node was the busiest at most readings,** which were 4 s apart. It mostly reported 200,000 to 390,000, and the depot asked for 415,000.
  So we infer that the depot is still moved while it has a backlog, and that keeping its followers' help does not make a move cheap enough. We had no log of the plans, and cannot say whether the backlog or the first move came first.
- **What to try next** is to log the plans again, and to leave a depot that fills a group where it is unless its hosts are unfit. More than one group for that depot remains the way to real slack.

### Thirty machines serve 64% of ten times three

The three small clusters ran side by side, each with five generators and a million records, and were offered 1,200,000 a second. The 30 hosts were offered 8,500,000.
Each figure is the mean of the last 13 of 14 s. Before that they were offered 300,000 and 3,000,000 for 6 s, and failed none.

| Hosts | Shards a node | Served, in millions a second | The median's share of ten times 0.87 | Waits for handoffs, in thousands |
|---|---|---|---|---|
| 3 | 2, by default | 0.78, 0.94, 0.87 | | 13, 7, 16 |
| 30 | 1, by default | 5.52, 5.58, 5.67 | **64%** | 208, 244, 169 |
| 30 | `--shards 2` | 6.04 | 70% | 342 |
| 30 | `--shards 3` | 5.91 | 68% | 635 |

The aim of 80% is missed. **Most of the rise from 55% is that three hosts served less.** They had three shards each before, and we did not try that here.
More shards no longer lose on 30 hosts, where three had served 4.0 million with 2.3 million waits. Each of those rows is one run.
The median round trip was 8 to 14 ms among the 30 hosts, and 2 to 3 among three. One of the 30 had over two processors stolen in each run. The generators used three of their four processors, and we did not try more of them.

### The busiest host's loss of power, and a zone cut off, failed no request

120 nodes on the 30 hosts held 10 million records with values of 16 bytes. 9,000 scanners with TLS and one request in flight offered 500,000 a second through proxies, for 20 s with no fault and then for 210 s.
**None of those 115 million requests failed.** The median and the p99 were 9.6 and 57 ms in the first load, and 8.8 and 70 in the second.

A `status` taken under a second before each fault showed that it struck the busiest host, which led 77,000 to 80,000 requests a second.
A host was cut off just before it lost power, so that it failed in silence, and it started again 16 s later.

| At, s | Fault | Slowest answer, ms | The same, without one generator whose own host was starved |
|---|---|---|---|
| 35 | The busiest host loses power | **1,940** | 387 |
| 83 | The new busiest host loses power | 514 | |
| 126 | The busiest host's zone is cut off, for 46 s | 924 | |
| 172 | The cut heals | **1,882** | 573 |
| 104 | None | **1,762** | 317 |
| In the first load | None | **1,032** | under 700 |

So **the aim of no stall over a second is missed as measured.** All such stalls were at three of the 24 generators, each in a spell when its own host had one or two processors stolen.
One spell began within a second of the first loss of power, so that row cannot tell the two causes apart. The busiest depot's slowest answer in the 210 s was the one at the cut.

All 34,161,522 keys that had been written were read back, with a million of those preloaded. `check` found the tree sound in 5 s, and counted 44,159,955 records, which is exactly what had been loaded and inserted.
This is one run, with a four-hundredth of the full size's data. The full size has not been run again.
