# The figures that the README gave at `53923e61`

**Every figure in this section is of `61b4a9f` or an earlier build,** except those of memory that link to bug 65. The fixes since then [cost some speed](cost-of-correctness.md): in three runs of `c7cd14cd` on three nodes the peak was 17% lower, a scanner waited
1.2 ms longer, and the p99 at 700,000 a second was 22 to 942 ms. The worst stalls were 80 ms after a kill, 311 ms after a freeze and 552 ms after a silent cut.

300 nodes that held 4 billion records served 500,000 operations a second from 9,000 scanners for ten minutes, with TLS and through proxies. The median was 7.4 ms and the p99 32 ms,
on a network whose round trip is 1.7 ms, and 0.012% were refused. That was one run, with values of 16 bytes. [A section below](#three-hundred-nodes) has that run and the worse ones, and [the journal](many-light-nodes.md) has many nodes on one box, and overload.

The rest of this section is of three nodes. Measured on a 32-core AMD EPYC virtual machine that ran nothing else. Three replicas share 8 cores and one disk, and
syncs are real. The load is open loop: 30% inserts, 50% lookups and 20% short scans over 200 depots, with every answer
checked. None was wrong. Most figures are from before the latest work on safety and on large clusters, which changed those that we measured again little
([safety](results.md#what-the-safety-work-cost), [large clusters](many-light-nodes.md)). With TLS, though, the p99 of a cold start became up to four times as long. All
are without the watermark that a machine now keeps by default, which [adds about a millisecond](two-of-three.md#what-it-costs).

With p99 within 10 ms, Rightlink serves 700,000 pipelined operations a second. An outside review measured 300,000 from PostgreSQL behind
an application server that batches its statements, against 750,000 from Rightlink in the same sitting. So the lead is at most 2.5 times, and at
moderate load PostgreSQL's lookups are as quick as ours or quicker. These figures are without TLS. `tools/compare/run` does not yet batch
the rivals' statements, so its results flatter Rightlink ([how they are set up](rivals.md)).

![What 9,000 clients saw at 200,000 operations a second, in the worst run of each failure, in an earlier build](figures/failover.png)

We missed our two main targets for throughput. They assumed that a bare TCP echo costs 4.5 µs, and here it costs 16.

| | Target | Measured | |
|---|---|---|---|
| 9,000 unpipelined clients, p99 ≤ 10 ms and p99.9 ≤ 50 ms in every 10 s | 500,000/s for 10 minutes | 150,000/s, with p99 6.0 ms. At 200,000/s, 32 windows of 60 were over | **missed** |
| Server CPU for each of those, over a bare echo | 2.5 times | 1.5 times at 250,000/s (24 µs over 16). About twice an echo that batches its wake-ups as we do, measured in another sitting | met |
| Pipelined, p99 ≤ 10 ms | 1,500,000/s | 700,000/s for 8 s (p99 8.3, 8.4, 17.9 ms). Over 60 s its p99 was 16 ms. The peak is 1,260,000/s | **missed** |
| One depot, p99 ≤ 10 ms | 500,000/s | 500,000/s for 6 s, with p99 6.0, 6.5 and 6.8 ms | met |
| p99 of reads there, over the same load with no splits | 1.2 times | 0.9 to 1.0 times | met |
| Longest stall after kill -9, 6 nodes, worst of 20 | 250 ms, at peak | 258 ms at 200,000/s. The median was 70 | **just missed** |
| The same after a freeze, a silent cut, a hung disk | 750 ms, at peak | 302, 278 and 32 ms, the worst of 5, 5 and 3 | met |
| Ranges that the failed machine did not lead | keep their p99 | The worst goes from 8 ms to 10–26 for a second (medians) | **missed** |
| Stopping a node with SIGTERM | no error, 250 ms | no error, 77 ms at 200,000/s | met |
| Restart with 5 GB, after kill -9 | 5 s | 1.0 to 1.2 s | met |
| Data ten times the cache, p99 ≤ 10 ms, memory within cache + 256 MiB | 300,000/s | 300,000/s with p99 4.7 ms, and cache + 167 MiB. The system's file cache helped | met |
| Memory otherwise | cache + 256 MiB | cache + 218 MiB over the 10 minutes, and up to + 219 in nine runs with a swamped disk, where it was + 393 until [writes were made to wait](bugs/65-memory-passes-its-bound.md). A heavier flood once reached + 425, and up to + 217 in twelve runs once values had budgets. Other floods of large values, with slow disks and paused nodes, reached + 293, and a heavier one + 470 in a debug build. That one has stayed below + 230 since requests have memory of their own | **missed** with many callers over gRPC: see bug 65 |
| Bytes written for each byte inserted, on one replica | 3 | 3.1 at 150,000/s over 30 s, since the log writes whole 4 KiB sectors. It was 2.6 before, and light loads do worse | **just missed** |
| Bytes kept | 1.4 | 1.0 | met |
| Served when offered twice the peak | 80% of peak | 1,261,000/s of 2,400,000, the most that we saw, but waits grew to 1.4 s. With 2,200,000 they settled near 70 ms | met for the rate |

A new cluster has every key in one group. If 9,000 clients bring it 250,000 a second from its first instant, they wait up to 0.75 s at first. One idle
client's lookup takes 0.4 ms, and its insert 1.1 ms. Every run, and the commit that it measured, is in
[journal/results.md](results.md) and [journal/failover.md](failover.md).

## A thousand machines on one box

Each is a process, started by `rightlink local up --nodes 1000 --leaf-records 8 --cache-mb 8`, with no tuning of the kernel. **Every figure in this part is
measured**, in one run unless it is a range, and none is extrapolated. There were three boxes, all virtual and with one disk:

- *Quiet*: 32 cores that ran nothing else. Its host still withheld up to a sixth of their time in runs that used the disk.
- *Shared*: 16 cores of a busy machine. Its latencies vary severalfold from run to run.
- *Crowded*: 32 cores, of which others took an unsteady share, often a third. The nodes' files were in memory.

An empty node takes 4 MiB of disk, nearly all of it [held in reserve](../docs/design/storage.md#a-full-disk), so a thousand need 4 GiB before their first record.

The first table is of the final version, `5e4f83f`, but for its row on storms. The code changed between the other runs. [The journal](one-box.md) says how, and what broke on the way.

```sh
tools/measure/scale --nodes 1000 idle crash fill check load storm deaf peak     # a line of JSON for each step
rightlink-torture --disaster --nodes 1000 --duration 25s
```

| Aim | Measured on an idle computer | |
|---|---|---|
| Serving within 60 s | 2.6 s with the nodes' files in memory, and 4.6 s on the disk | met |
| Idle in 4 cores and 20 GB | 3.2 cores and 3.3 GB with an empty tree. Just after the load below, while data was still being spread: 7.4 cores and 8.4 GB | met when empty |
| Fan-out 512, depth 4 | 1 > 2 > 803 > 314,864 nodes, checked in 4 s | met |
| 50,000 operations a second with no error | In memory: all of 1.5 million answered, p50 27 ms, p99 50 to 62 ms, 18 cores. The last answers came about a second late, so `bench` reckons 47,000 and 48,000 a second. On the disk: 39,000 and 38,000 a second, with 21 timeouts in the second run | **missed on a disk** |
| At most 1.1 hops | 1.075 and 1.088 in memory, 1.07 and 1.11 on the disk | met, but for one run on the disk |
| No restart from the root | None in memory. None and 2 on the overloaded disk | **missed on a disk** |
| Copies fresh within 5 s of a storm | None stale after 3.3 s | met |
| A tenth killed and a zone cut off | History and tree check out, and no healthy range was refused once all such groups had leaders | met |

No run gave a wrong answer. The load was two runs of 15 s from 2,000 clients, soon after the preload. Seven requests in a hundred read a key of any age, which a
young client has no route to, so about 1.07 hops is the least that we could expect.

Hops used to be 1.2 to 1.3, and the disk served 17,000 a second. Most of the hops were the cost of moving edges, which has since been cut ([how](one-box.md#hops)). On the disk, a thousand logs made 35,000
writes a second to one device, and the nodes took 21 cores.

### What one machine pays

![What one machine pays at 30, 100, 300 and 1,000 machines](figures/scale.png)

On the shared box ([the lines](figures/scale.jsonl)). Idle, a machine's messages, memory and CPU do not grow with the cluster, and its connections grow with the
logarithm. The roster's members are counted, and have four more mates to pulse to.

Reports of missing machines and surveys go along a tree in the overlay, so neither costs any machine more links than it has. With a tenth of 1,000 killed and started again, the most sockets on one machine
were 51, against 53 when idle and 131 before there was a tree. The most CPU was 1.7% of a core (crowded). Some things still grow in proportion:

- Every machine keeps the whole roster, some 80 kB at 1,000.
- The root of that tree takes in every group's report during a survey, and the roster's leader every report of a missing machine, though over few links.
- With TLS or a retention, each machine asks the roster's leader one question when it starts.
- A machine that everyone calls pays for each caller.
- Every move is relayed to every machine.

### A split storm

5,000 operations a second on one depot, from 2,000 clients that learn no routes and are dealt out over all the machines. So every request is a search from some
machine's copies, and two hops is the least: to that machine, and on to the leaf. The edge splits every 4 to 7 ms.

On 300 machines of an idle computer, for 8 s:

| | Handoffs | Hops, mean and p99 | Searches | Crossed leaves inside a group | Forwarding facts followed | Right links followed | Restarts from the root | Stale copies 3 s after |
|---|---|---|---|---|---|---|---|---|
| As usual | 133 | 2.04, 3 | 43,866 | 43,638 | 232 | 0 | 0 | 0 |
| With relays held | 79 | 2.10, 3 | 43,854 | 43,431 | 702 | 0 | 0 | 2 |

A split keeps its parts in one group, so it misleads no search by a hop. Only the edge's moves do. A check takes longer than the copies do, so they are frozen
for it, and may have been fresh well before. Moves are held from the storm's end, since each is news of its own.

Before copies were [kept as runs](one-step-routing.md), the mean hops were 1.97, 2.01, 2.08 and 2.24 on 30, 100, 300 and 1,000 machines of the shared box, and 2.40 on 1,000 of the quiet one.
One storm on a far busier box had 84 restarts. We then reported that 27 to 92% of searches had moved right. That was wrong: the counter included crossing leaves inside a group, and
`moved_right_share` in [the lines](figures/scale.jsonl) says nothing about right links.

### Against eager updates

A variant in which a split waits for every copy sends 12 to 31 times as many messages for each split. Its throughput is the same at 100 machines, and about
40% lower at 300 and 1,000. That is less than the orders of magnitude that we expected: see [the journal](eager-updates.md).

### A disaster

Under a recorded load, a tenth of the machines are killed and one of three zones is cut off, at once. While that lasts, a new client reads and writes in every
group that has data and a majority, and in those that lost theirs. Then all is healed, and the history and the tree are checked. Fan-out is 16 here, for more
dead parents. `./test` does this with ten nodes for each core, up to 300, in a minute or less.

Clients still reach the zone that is cut off. Once every group with a majority has a leader, the test allows no request for one to be refused, and at most 16 machines to have made a survey.

| Machines (crowded) | Groups that kept a majority | All probes served after | Requests to them that failed: with a timeout of 2 s or more | Of 300 ms | Machines that surveyed | Half of the other requests failed within |
|---|---|---|---|---|---|---|
| 200, debug build | 328 of 401 | 1.8 s | 0 of 23,821 | 73 of 420 | 1 | 2 ms |
| 300 | 481 of 601 | 2.3 s | 1 of 18,868 | 24 of 343 | 1 | 75 ms |
| 1,000 | 1,632 of 2,001 | 3.2 s | 0 of 26,530 | 25 of 7,667 | 1 | 24 ms |
| 1,000 again | 1,637 of 2,001 | 2.5 s | 4 of 10,527 | 253 of 3,076 | 1 | 23 ms |
| 1,000, when each machine made its own survey | 1,637 of 2,001 | 5.0 s, and once 23.5 on an idle computer | 23 of 10,472 | 1,545 of 3,258 | 383 | |

In the first four rows, the five patient requests that failed were refused, and had been sent in the first second. All but two of the hasty ones had been sent in the first two. The lost groups include the fullest, so they had
more than their share of the load: 20% and 26% of the whole workload failed on 1,000 machines. [The journal](disaster.md) says what was wrong before.

## Sixty machines

This was before edges were gathered. We could get 60 virtual machines at once, and no more. So 45 held Tollgate's
data for each machine and took the brief's whole rate, and 15 sent it. **Figures in this part are measured**, in one run each, unless they say
otherwise. No run gave a wrong answer or lost an acknowledged write. [The journal](sixty-machines.md) has the worse runs, and where the time goes.

The 45 had four AMD EPYC cores, 16 GiB of memory and a data disk of 8 GiB, with real syncs, in three zones. The generators had two, four or eight cores. The hosts
withheld up to a quarter of a machine's time, and in most runs half of one machine's. All traffic went through a tunnel that uses the machine's own cores. A ping took 3 ms
at the median when idle, and 6 ms under the ten minutes' load, with a p99 of 27. So these latencies say little of real hardware.

| Aim | Measured | |
|---|---|---|
| 4 billion records on 300 machines | 562.5 million on 45, in 141 s | a seventh of the size |
| 500,000 a second from 9,000 clients with their own connections | 345,000. With 70% of the load pipelined, 496,000 | **missed** |
| p99 within 8 round trips, which is 24 ms idle or 48 loaded | 42 to 95 ms at the best of times, and 338 ms or more over the run | **missed** |
| Failures stall briefly, are repaired, and spare other ranges | 0.3 to 0.6 s for pipelined clients; three copies in 133 s; the others served | met |
| Every acknowledged write is there | 88.6 million read back, and the records add up exactly | met |
| The peak grows at 80% of linear, to 5 million a second | 68% at 9 machines, 40% at 30, and 2.2 million at most | **missed** |

```sh
# On generator I of N. Any record can be made again from the seed, so any can be verified.
rightlink bench --shard I/N --seed 6 --preload 562500000 --duration 0s
rightlink bench --shard I/N --seed 6 --preloaded 562500000 --rate 500000 --clients 9000 \
    --duration 10m --start-at TIME --read-back 0.2 --save I.json
rightlink bench --merge *.json --timeline
```

### Loading

| Machines | Generators | Records | Time | Data on each | The tree | `check` |
|---|---|---|---|---|---|---|
| 12 of one core | 2 | 160 million | 232 s | 5,429 to 5,449 MB | 1 > 14 > 4,161 > 742,548, in a second such load | 27 s, 340 MB |
| 30, of which 8 had two cores | 6 | 375 million | 117 s | 4,332 to 5,667 MB | 1 > 23 > 5,944 > 1,739,446 | 12 s |
| 45 | 6 | 562.5 million | 141 s | 4,374 to 5,566 MB | 1 > 25 > 7,676 > 2,609,167 | 12 s |
| The same, after the runs below | | 666 million | | 5,166 to 7,585 MB on 44 | 1 > 36 > 9,525 > 3,197,259 | 35 s |

Each range is given to a group before it is filled, so only 50 to 76 MB had to move ([how](bulk-load.md)).
The times of `check` are those of `53923e61`, whose tool read every node. [The manual](../docs/design/tree.md#checking-the-tree) has the present ones.

*Extrapolated:* at the third row's 89,000 records a second for each machine, 300 would take in 4 billion in two and a half minutes, from 40 generators.
The tree would have 18.6 million leaves, 55,000 to 100,000 nodes on level 1, and depth 4.

### Scanners with their own connections

**This network cannot carry that load.** Offered 500,000 a second for 50 s, at `fb53e49`, the 45 served 345,000, and 24% of the requests timed out unsent.
A scanner has 18 ms for each request. A request needs two round trips, to the leader and from there to a follower, and under that load a ping alone took 11 ms.
A request took 13 to 29 ms at the median, depending on its group.

The busiest depot's 85,000 a second are also about all that one tunnel carries: a bare echo server had a p99 of 84 ms at that rate, and got no further than 93,000.
Followers take none of a scanner's reads, since a client turns to them only when it has eight requests waiting.

### Ten minutes at 500,000 a second

So **the 9,000 scanners sent 150,000 a second over their own connections, and 14 pipelined clients sent the other 350,000**, in bursts every 10 ms. The machines
ran `9cccc75`, with a cache of 2 GB and `repair-after 45s`. Medians were 14 to 21 ms throughout, for both kinds of client.

| Seconds | What happened | Served a second | Failed: scanners | Failed: pipelined | Longest pipelined wait that was served, ms |
|---|---|---|---|---|---|
| 10 to 50 | | 500,021 | 0 | 0 | 288 |
| 50 to 130 | The busiest edge keeps coming to the starved machine | 497,079 | 225,588 | 2,527 | 1,795 |
| 130 to 136 | The power of the second busiest machine (38,000 a second) is cut at 131. It is started at 151 | 500,602 | 0 | 0 | **297** |
| 136 to 217 | The starved machine again, from 150 | 493,862 | 471,071 | 14,590 | 1,642 |
| 217 to 224 | Another is destroyed at 218 | 501,961 | 0 | 0 | **444** |
| 224 to 264 | The starved machine again | 495,129 | 171,575 | 14,552 | 2,308 |
| 264 to 371 | The lost 5.3 GB are copied. **Three copies at 351**: 133 s, of which 45 were waiting | 500,002 | 4,669 | 0 | 431 |
| 371 to 377 | The power of another is cut at 372 | 498,906 | 1,197 | 0 | **307** |
| 377 to 459 | It is started at 393 | 500,029 | 3,755 | 0 | 434 |
| 459 to 492 | Two machines that share six groups are killed at 460, and started at 490 | 488,924 | 114,647 | 241,876 | **1,806** |
| 492 to 540 | | 497,715 | 55,325 | 0 | 815 |
| 540 to 545 | The busiest machine (63,000 a second) and the starved one freeze at 541, and are killed 10 s later | 511,331 | 2,494 | 0 | **643** |
| 545 to 600 | They are started at 561 | 499,304 | 39,644 | 0 | 726 |

- **A starved machine cost more than all the faults together.** Its host withheld 54% of its time, and balance kept giving it the busiest edge. Its scanners then
  fell over 5 s behind. In all, 1.2% of the scanners' requests failed and 0.13% of the pipelined ones. The longest that one scanner went with no answer was 9.8 s.
- Both power cuts were aimed at the busiest machine. They took 13 s to carry out, and by then the edge had moved on. Hence the freeze.
- **Without a majority**, from 461 to 490, one generator counted by group. In those six, 32,908 of 32,911 requests failed, each within 1.9 s, and the other three were sent in the
  last second. Elsewhere all 1,417,745 were served.
- Requests took 1.11 hops from scanners and 1.04 from pipelined clients. Of 300 million, 52 restarted from the root.
- **Afterwards all 88,573,185 keys with an acknowledged write were read back**, and 112.5 million rows of scans spread over the whole preload, in 60 s. All were right.
  `check` found the tree sound, with 666,231,386 records. That is exactly the 577,661,461 that it had counted before, the 88,569,811 acknowledged inserts, and
  114 of the 321 inserts whose outcome was unknown, which were found when looked for.

An earlier run, at `f258573`, had 12 machines of eight cores, less starved, and all of its load came from 28 pipelined clients. Nothing failed until a majority was taken.
Before that, p99 was 65 ms. A power cut on the busiest machine (80,000 a second) stalled requests for 726 ms, and a destroyed machine's 3.4 GB had three copies after 107 s.

### The peak

Pipelined clients, ten equally busy depots for each machine, 12 s at each rate, sent in bursts every 50 ms. Every machine ran a node and a generator on its four cores, at
`9cccc75`. The rates were 30,000 a machine apart.

| Machines | Highest rate with no failure | p99 there, ms | Most served | Of linear |
|---|---|---|---|---|
| 3, twice | 540,000, the highest tried | 83 and 152 | 540,000 | |
| 9 | 810,000 | 72 | 1,104,000 | 68% |
| 30 | 1,800,000 | 194 | 2,182,000 | 40% |
| 44 | none: 560 failed at 1,320,000 | | 2,197,000 | 28% |
| 3, with bursts every 200 ms, for 24 s | 450,000 | 166 | 542,000 | |
| 41, likewise | 2,050,000 | 161 | 2,047,000 | 28% |

The more machines a client speaks to, the smaller its batches, and here a packet is dear. At their peak, three machines each received 7,000 packets a second, and thirty 40,000.
**Beyond its peak a large cluster serves less**: 44 machines fell to 1.4 million, at 1.7 hops a request. In the earlier run, with generators on machines of their own and each
node held to one core, 3, 6 and 11 machines served 641,000, 1,245,000 and 1,941,000, which is 97% and 83% of linear. We extrapolated from that to 5 million on 40 machines, and were wrong.

## Three hundred nodes

300 nodes held 4 billion records and served 9,000 scanners, with TLS and default settings. They ran on 78 virtual machines of four cores, three or four to each, in three zones.
Values had 16 bytes. Every one of those hosts, and one more, also ran a load generator and a [proxy](../docs/operations.md#proxies). All traffic went through a tunnel that uses the host's own cores.
Under load a round trip took 1.7 ms at the median and 7 to 12 ms at the 99th percentile, and some hosts had up to 1.8 of their cores withheld. **Each figure is of one run,** and the rows are of two builds. No answer was wrong, but `check` was not run afterwards.
[The journal](three-hundred-nodes.md) has every run and its commit.

| Load | Served a second | Failed | Median, ms | p99, ms | Hops | Handoffs a second |
|---|---|---|---|---|---|---|
| Bulk load of 4 billion records | 14.4 million | 0 | | | | |
| A bare echo on 17 hosts, 500,000 offered for 10 s | 499,204 | 0 | 2.9 | 22 | | |
| Through proxies, 500,000 for 10 minutes | 499,937 | 0.012% | 7.4 | 32 | 1.00 | 5.2, or 1.4 once the bulk load's backlog had cleared |
| Each scanner with its own connections, 250,000 for 10 minutes | 249,823 | 0.067% | 11 | 2,228 | 1.08 | 1.1 |
| 79 pipelined clients, 5 million for 10 s | 1,469,773 | the rest, refused | | | 1.04 | 24 |

Before right edges were [gathered](gathering-edges.md) and clients [probed](probing.md), an outside review got 100,000 a second from 300 nodes on 40 hosts of eight cores, without TLS, and the cluster collapsed at twice that.

**What still falls short:**

- **Some requests are refused.** A scanner sends one request at a time, and at 500,000 a second it has 18 ms for each. A depot whose mean latency stays above that falls behind, and its scanners refuse what they cannot send.
  We saw it in the first seconds of a load, and in later spells whose cause we did not find. The p99 of 54 of the 60 ten-second windows through proxies was under 50 ms, and that of two was over 600. Two shorter runs at the same rate on the later build were much worse, with a p99 of 1.5 s, and we do not know why.
- **Without proxies, the p99 is seconds.** We infer that the busiest depot fills one host's network: only 14 of the 79 generators had failures, which is about that depot's share of them. Its edge cannot be divided, and a leader sends readers to its followers only when its *processor* is saturated.
- **A failure at this load costs requests.** In a run that was already failing about 100 a second, the host with the busiest edge lost power, and 99,000 failed over the next 25 s. When another such host was destroyed, 140,000 failed within 3 s.

## The release on one machine

These figures are of `53923e61`, on a 32-core AMD EPYC virtual machine that ran nothing else, with one disk, real syncs and default settings.
`rightlink bench` had the cores that the nodes did not. It offers an open-loop load of 30% inserts, 50% lookups and 20% scans of 20 rows
over 200 depots, and checks every answer. None was wrong. Each run had a fresh cluster, a preload of a million records, and 6 to 15 s of load
with no warm-up. *Pipelined* is `--clients 9000 --connections 14`. All three runs of each load are shown.

| Nodes; cores | Operations offered each second | Result |
|---|---|---|
| 3; 8 | 300,000, pipelined | Median 3.9 to 4.1 ms; p99 12.5, 12.7 and 15 ms |
| 3; 8 | 700,000, pipelined | Median 7.0 to 7.6 ms; p99 26, 73 and 165 ms |
| 3; 8 | 1,600,000, pipelined | 915,000, 967,000 and 948,000 served |
| 3; 8 | 500,000 on one depot, pipelined | p99 10.4, 11.1 and 9.2 ms |
| 3; 8 | 250,000 from 9,000 scanners | p99 18, 15 and 11 ms |
| 3; 8 | 100,000 from 9,000 scanners with TLS | p99 20, 185 and 11 ms |
| 3; 8 | The same, and all reconnect once | 29,973, 36,780 and 28,617 requests failed, in a stall of 9 s |
| 6; 12 | 700,000, and the busiest leader is killed | None failed; stalls of 110, 202 and 1,338 ms |
| 300; 22 | 500,000, pipelined | None failed; median 14 to 19 ms; p99 24 to 30 ms |

## Backups

Ten million records (1.2 GiB), three nodes on eight cores and one disk, on a busy box, with a build from before the fixes that followed `61b4a9f` ([the account](backup.md)):

| | `--parallel` | Records a second | Memory | p99 of 100,000 other operations a second |
|---|---|---|---|---|
| No backup | | | | 7 and 10 ms |
| `backup` | 1 | 630,000 to 780,000 | 140 MiB | 10 ms |
| `backup` | 8, the default | 3 to 5 million | 580 MiB | 14 ms |
| `restore` | 2 | 290,000 | 140 MiB | not measured |
| `restore` | 8, the default | 350,000 to 550,000 | 390 to 540 MiB | not measured |

Memory goes with `--parallel`, and hardly with the data. At those rates 4 billion records would take about 20 minutes to back up and two or three hours to restore.
**That is extrapolated** 400 times. All of it passes through one computer, and 520 GB take over an hour at 1 Gbit/s.

## gRPC and YCSB

About half as much server CPU again as the native protocol, and two to three times the p99. A call is decoded, and then passed on to the key's leader, which is usually
another machine. The figures here and under YCSB are of `61b4a9f` or an earlier build, and the fixes since then cost some speed.

| Offered | Server CPU for each, native | gRPC | p99, native | gRPC |
|---|---|---|---|---|
| 10,000/s | 224 µs | 373 µs | 1.6 ms (1.5 to 3.1) | 3.3 ms (1.9 to 4.6) |
| 50,000/s | 76 µs | 115 µs | 4.0 ms (2.4 to 14) | 9.5 ms (4.8 to 188) |
| 100,000/s | 42 µs | 62 µs | 3.5 ms (3.2 to 16) | 9.9 ms (7.3 to 502) |

That is `tools/compare/run --only rightlink rightlink-grpc`: the standard workload, without TLS, from 12 native clients or 12 gRPC connections, one operation to a call.
Three machines shared 8 cores and a real disk, and the load had 8 others. Figures are medians and ranges of three runs of 5 s. The rest of the box was busy, hence the
ranges, and one gRPC run at 100,000/s served only 91,000. No call failed, and no answer was wrong.

### YCSB

`tools/ycsb/run` builds a small binding, starts three machines, and has YCSB 0.17.0's own jar run workloads A to E. It needs a JDK and Maven.
The binding takes its machines from the property `rightlink.cluster`, and their cluster's id, if you want to give it, from `rightlink.clusterid`.

| Workload | Operations a second | p50 / p99, ms |
|---|---|---|
| Load | 14,975 | insert 6.3 / 26.9 |
| A: half updates | 29,554 | read 2.8 / 14.1, update 3.9 / 17.7 |
| B: 5% updates | 33,091 | read 2.8 / 14.9, update 3.6 / 18.0 |
| C: only reads | 31,851 | read 2.9 / 15.3 |
| D: reads of the latest, 5% inserts | 30,072 | read 3.1 / 15.4, insert 4.1 / 19.0 |
| E: scans of up to 100 records, 5% inserts | 14,665 | scan 7.1 / 27.6, insert 7.0 / 23.7 |

One run, on the same cores of the same busy box: 128 threads, 100,000 records of ten 100-byte fields, and 300,000 operations for each workload, the JVM's warm-up included.
Each field is a key of its own. No operation failed, and YCSB verified the contents of all 1,019,708 reads. It does not verify scans.

## Sizing and one depot

At `61b4a9f` or before, an operation took 26 to 40 µs of CPU over all replicas if clients waited for each answer, and 6 to 19 µs if they were pipelined. That is 0.08 cores on each of 300 machines.
With ten times as much data as cache, p99 was 6 ms at 300,000 a second, though the system's file cache helped. At the lowest rate of repair, 5 GB took 140 s.
With the whole standard workload on one depot, three machines on eight cores served 500,000 pipelined operations a second for 6 s, with a p99 of 9 to 12 ms.
