# Results

Every run behind the README's table, the bad ones too. [baseline.md](baseline.md) has those against the baseline and the echo,
and [failover.md](failover.md) the latest failures. The sixth and seventh sittings are the current ones.

All were made on a 32-core AMD EPYC virtual machine that ran nothing else; each sitting had a fresh one. Unless a line
says otherwise: three nodes share 8 cores and one disk, the generator has the other 24, syncs are real, settings are the defaults, and the load
is the standard workload, open loop, on a fresh cluster. Times are in ms, and percentiles are those of the slowest kind of operation.
No run gave a wrong answer.

This machine is slow at system calls. A bare TCP echo costs 16 to 18 µs on it, where the targets assumed 4.5, so 8 cores could not
even echo 500,000 unpipelined requests a second at that cost.

"Lag" is the p99 of the generator's own delay, which counts in every latency. Where it is large, the run says little about the store.

## First sitting: etcd, PostgreSQL and the baseline (`aa90251`)

Three sweeps of `tools/compare/run --duration 4s --warm-up 2s`, with fewer rates than its own. The rows and the picture are in
the history of `docs/figures`, and the set-up in [rivals.md](rivals.md).

| | Highest rate tried with a median p99 within 10 ms | p99 there | CPU, µs | Next rate | p99 there |
|---|---|---|---|---|---|
| Rightlink, pipelined | 300,000 | 6.5, 5.9, 8.0 | 15.6 | 500,000 | 10.1, 11.7, 9.7 |
| Rightlink, 9,000 clients | 100,000 | 6.9, 8.6, 6.0 | 45.8 | 200,000 | 16, 27, 27 |
| PostgreSQL | 40,000 | 6.9, 11.8, 8.5 | 145 | 60,000 | 729, serving 51,600 |
| etcd | 18,000 | 7.3, 7.6, 8.0 | 314 | 30,000 | 18, 26, 32 |

- We stopped each sweep after 205 s, which cut off its last points. So etcd never ran at 45,000 and its peak is unknown, PostgreSQL
  ran once at 60,000, and the baseline twice at 700,000.
- **The picture is unfair to the baseline at 100,000 and 300,000.** In four of those six runs the generator lagged by 47 to 110 ms. The other two had
  a p99 of 7.1 and 7.3. The same befell one run of Rightlink at 100,000 (172 ms).
- At 700,000 Rightlink kept up once (p99 19), and twice had requests fail: 59,658 and 443,099. In the last the generator lagged by 700 ms.
  We did not find the cause.

## Second sitting (`87715b9`)

One run each. "Warm" is the p99 of a 2 s warm-up; a run without one includes the new cluster's first seconds, when every key is in one group.

| Load | Seconds | Served | Median | p99 | p99.9 | Stall | Failed | Lag | CPU, µs | MiB | Warm |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 150,000, 9,000 clients | 60 | 149,999 | 3.9 | 8.3 | 36 | 80 | 0 | 0.4 | 32.8 | 853 | |
| 600,000, 9,000 clients | 6 | 331,379 | 2,458 | 4,981 | 5,046 | 5,112 | 6,881 | 0.7 | 21.9 | 509 | |
| 400,000, pipelined | 30 | 399,997 | 3.7 | 18.9 | 177 | 206 | 0 | 5.4 | 10.7 | 1,065 | |
| 700,000, pipelined | 5 | 699,904 | 7.3 | 19.5 | 26 | 36 | 0 | 1.3 | 7.7 | 671 | 34 |
| 1,400,000, pipelined | 8 | 853,081 | 897 | 5,014 | 5,014 | 2,566 | 2,994,180 | 7.8 | 6.2 | 1,031 | |
| 300,000, one depot, 64 connections | 5 | 299,946 | 6.1 | 24.8 | 28 | 30 | 0 | 20 | 15.3 | 345 | 885 |
| 300,000, pipelined, 64 MiB of cache, 5.2 million records first | 20 | 299,995 | 3.7 | 29.3 | 61 | 69 | 0 | 23 | 17.6 | 387 | |
| 100,000, 9,000 clients that all reconnect every 3 s | 7 | 99,997 | 3.0 | 164 | 193 | 214 | 0 | 54 | 45.4 | 325 | 30 |
| 5,000, 1,000 clients, values of 10,000 bytes | 8 | 5,000 | 1.2 | 4.1 | 7 | 17 | 0 | 0.4 | 404 | 539 | |

- **Windows of 10 s, p99/p99.9.** At 150,000: 8.9/44, 10.3/54, 7.6/12, 7.7/13, 8.1/15, 8.6/15. At 400,000: 118/199, 9.5/15, 11.7/18.
  With the small cache: 43/62, 15/23.
- **Overload.** A failed request counts as the whole timeout, even if it was refused at once. At 1,400,000 the error that we sampled was a refusal. At 600,000 it
  was a request that timed out unsent, behind its scanner's others.
- **Bytes.** The run at 400,000 inserted 468 MB (3.6 million records of 130 bytes). Each replica wrote 1,489 MB and kept 490, log included: 3.2 and 1.05 times.
  The small cache's run kept 929 MB for 910. It wrote 960 MB while 234 went in, or 4.1 times, which may include the end of the preload.
- **One client**, 200 operations a second for 4 s, median/p99: lookup 0.37/1.22, scan 0.39/0.98, insert 1.00/1.65.
- The overwrite twin of the one-depot run did not start: we forgot its `--preload`.

### Failures

Six nodes on the same 8 cores, 3,000 unpipelined clients, 120,000 a second. We did not search for the peak of six nodes. Each run has a fresh cluster, and the
busiest leader fails 3.5 s in. The figure is the slowest wait from then to the end, 1.5 s later for a kill and 2.5 s for a freeze. No request failed.

- **kill -9:** 38, 33, **317**, 23, 56, 32, 33, 55, 36, 40, 30, 41, 39, 44, 49, 28, 31, 42, 25, 40. In the bad run some waits grew steadily for 1.3 s
  and then cleared, while the rate served hardly fell. That looks like a queue and not like a slow election, but we have not explained it.
- **Freeze:** 353, **501**, 349, 344. In the worst, the only one whose timeline we kept, a few requests went on taking 125 ms until the end.

The README draws the worst of each.

**SIGTERM and restart of each node in turn**, three nodes, 9,000 clients, 100,000 a second for 18 s: no request failed, and the slowest waits were 122, 102 and 119 ms.

**3 nodes to 30 and back to 5**, all on the 8 cores, with two million records and 20,000 a second from 300 clients for 40 s. Starting 27 nodes took 3.4 s, and 12 s later all 30 had load.
Draining 25, the first three among them, took 15 s. No request failed, and `check` found the tree sound. The slowest wait was 171 ms while it grew, and 777 ms
in the first three seconds of the drain. The 2.7 s of [drain.md](drain.md) did not recur.

## Third sitting (`e129d5b`)

### Ten minutes

9,000 unpipelined clients at 125,000 a second, since 150,000 had already missed a window. All were served: median 3.5, p99 14.2 (7.1 for reads), p99.9 33,
longest stall 84, lag 0.3, and 35.1 µs of CPU each. Every window, as p99/p99.9, a minute to a row:

```
 7.3/45   6.0/10   8.3/17   7.3/14   9.2/15   8.8/17
10.0/19   9.2/16   9.8/17  14.1/53  13.0/29  15.6/25
12.7/22  14.7/28  12.5/24  14.3/39  13.1/26  13.5/24
13.9/26  13.2/33  13.0/26  15.0/35  14.0/24  15.5/25
14.3/33  16.2/33  12.5/28  13.5/29  13.3/25  11.3/21
14.0/31  11.3/28  14.7/30  14.9/36  16.2/32  15.4/34
13.7/33  17.3/34  14.3/33  18.4/38  14.1/31  15.5/38
14.8/38  16.2/38  17.8/46  16.4/39  22.7/43  18.4/38
19.6/40  17.2/42  15.0/40  17.0/39  15.1/33  18.9/34
17.2/36  18.3/36  13.8/39  16.3/34  16.1/31  15.6/30
```

So **short runs flatter us**, and we know of no rate at which the target's latency holds for ten minutes. Three things are unexplained:

- p99 stepped up after 90 s, with about 440 MB inserted, and crept up from there.
- The largest node's memory peaked at 2,046 MiB, with a cache of 1,024. We do not know whether it was still growing.
- Each replica wrote 12,354 MB for 2,924 inserted: 4.2 times, against 3.2 in 30 s. It kept 2,962.

### Again, with a generator that keeps up

The generator lagged in several earlier pipelined runs, probably because it chose too few threads for this machine. With `--threads 6` or `8` it was at most 0.5 ms in all
of these. Each served what was offered, with no failure.

**One depot**, 64 connections, 100,000 records first, 2 s of warm-up and 4 s measured. Inserts and overwrites took turns. No search restarted from the root.

| | p99 | p99 of lookups | Stall | CPU, µs | Warm |
|---|---|---|---|---|---|
| 300,000, inserts | 10.9, 8.4 | 6.4, 4.5 | 39, 15 | 19.4, 19.1 | 45, 7 |
| 300,000, overwrites | 16.9, 27.4 | 11.8, 14.5 | 76, 107 | 20.2, 20.2 | 19, 20 |
| 500,000, inserts | 17.7, 12.2 | 13.6, 8.1 | 33, 22 | 12.5, 11.1 | 18, 12 |
| 500,000, overwrites | 60.9, 29.1 | 37.9, 21.3 | 171, 104 | 12.0, 12.0 | 41, 25 |

With splits, the p99 of reads is 0.3 to 0.5 times what it is without. That meets the target for a poor reason: overwrites have a long tail of their own, which we
have not explained. The first run of inserts at 500,000 had one election more than the seven that found a cluster, with nothing failing.

**64 MiB of cache**, 680 to 910 MB of data, 300,000 pipelined for 20 s: median 3.7, p99 16.1 and 16.3 in the two windows, longest stall 35, 18.9 µs. Memory peaked at
395 MiB, preload included. Each replica wrote 970 MB and kept 921. The system's own file cache was not limited, so few reads can have reached the disk.

**The baseline at 300,000 pipelined**, in turn with this version, 2 s of warm-up and 4 s measured. At this rate its p99 is as good as ours, and its median better.

| | Median | p99 | CPU, µs | MiB |
|---|---|---|---|---|
| Baseline | 2.2, 2.2, 2.4 | 6.8, 7.2, 7.2 | 19.6, 19.7, 19.7 | 162, 163, 168 |
| `e129d5b` | 3.3, 3.2, 3.3 | 6.9, 7.0, 6.5 | 17.2, 16.9, 16.9 | 403, 375, 385 |

## Things tried in between (`f7d9acf`)

Single exploratory runs on the same kind of machine, with a generator that had too few threads.

| p99 | Unchanged | I/O threads at a lower priority | Shorter time slices for the machine's and the log's threads | Both |
|---|---|---|---|---|
| 950,000 pipelined, 2 million records first | 20.9 | 14.7 | 16.6 | 15.5 |
| 280,000 unpipelined | 49.4 | 28.9 | 41.0 | 41.0 |

At 950,000 the median stayed at 7.4 to 7.8, and the unchanged build spent 6.2 µs an operation. We judged the differences to be within the noise, and kept neither change.

- A build with fat LTO did not finish in 170 s, and was not measured.
- A node with 128 MiB of cache peaked at 561 MiB during a full-speed preload of 10 million records. **The memory bound does not hold during a bulk load.**

## Fourth sitting (`f38fb45`)

No run had a warm-up, so each first window includes the new cluster's start. Neither this sitting nor the next includes `eacbf08`, which changed when pages are written.

### Ten minutes

9,000 unpipelined clients at 200,000 a second. All were served: median 4.5, p99 9.8, p99.9 20, longest stall 81, lag 0.3, and 29.4 µs of CPU each. There was no needless
election and no restart from the root. Every window, as p99/p99.9, a minute to a row:

```
16.6/45   6.5/9    6.9/10   6.9/9    6.4/8    7.3/9
 8.0/11   8.6/11   8.3/11   6.5/8    7.0/9    6.9/14
 6.6/8    6.5/9    6.7/15   6.5/14   7.2/28  14.8/38
 9.1/12   8.7/12  18.4/25  10.9/16  10.9/15  13.6/34
 8.4/11   8.8/17   9.6/47   9.5/22   8.1/15   7.3/11
12.7/27  10.0/16   8.6/26   7.0/14   8.6/38   7.8/15
 7.7/12   7.0/12   7.0/23   8.4/31   8.0/27   8.8/33
 7.1/16   8.3/11   7.0/10   6.9/10   8.4/12   8.1/10
 8.4/12  12.0/24  14.8/20   9.3/45   9.8/26   7.8/10
 8.7/12   9.0/11   8.5/13   8.0/28   9.5/14   8.5/19
```

The third sitting's creep is gone, but nine windows are over 10 ms and one is on the line. We did not try a lower rate. Memory peaked at 1,520 MiB, with a cache of 1,024.
Each replica wrote 19,139 MB for 4,680 inserted, or 4.1 times, and kept 4,681.

### Pipelined

One run each, from 12 clients. Written and kept are MB on each replica.

| Offered | Seconds | Served | Median | p99 | p99 of each window | Failed | Lag | CPU, µs | MiB | Written | Kept |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 500,000 | 6 | 495,000 | 3.8 | 5,014 | | 28,946 | 1.2 | 10.7 | 408 | 257 | 174 |
| 700,000 | 30 | 700,000 | 5.2 | 18.0 | 9.3, 27.0, 14.7 | 0 | 0.5 | 8.6 | 1,297 | 2,027 | 877 |
| 850,000 | 30 | 849,000 | 5.6 | 19.8 | 11.2, 10.4, 58.4 | 20,795 | 0.4 | 7.0 | 1,351 | 2,494 | 1,049 |
| 1,200,000 | 8 | 1,077,000 | 34 | 5,014 | | 789,873 | 1.0 | 5.3 | 828 | 804 | 409 |
| 2,400,000 | 8 | 1,023,000 | 2,982 | 5,014 | | 7,044,724 | 1.3 | 6.0 | 1,051 | 1,238 | 543 |
| 300,000, 64 MiB of cache | 70 | 300,000 | 2.9 | 6.0 | 5.6, 5.0, 5.9, 6.7, 6.1, 6.5, 6.0 | 0 | 0.6 | 18.8 | 320 | 2,180 | 889 |

- At 500,000 waits grew to 529 ms in the first 0.6 s, and none passed 43 ms after the first second. The fifth sitting has three more such starts.
- At 850,000 one wait reached 299 ms. We did not record when or why its requests failed.
- At 2,400,000 the rate held, but the excess was not refused early enough to keep the rest quick: in a typical tenth of a second the slowest took 2.6 s.
- The runs at 700,000 and 300,000 each inserted 819 MB, and that at 850,000 about 995: 2.5, 2.7 and 2.5 times were written. The small cache's data passed ten times its
  size only in the last 13 s, and the system's file cache was not limited.

### One depot, the echo, and one client

500,000 a second on one depot for 6 s, from 64 connections, after 100,000 records. Inserts and overwrites took turns. Nothing failed or restarted from the root, and the lag was at most 0.7.

| | Median of writes | p99 of writes | p99 of lookups | p99 of scans |
|---|---|---|---|---|
| Inserts | 4.5, 6.3, 5.1 | 8.8, 12.2, 9.7 | 7.0, 9.4, 7.6 | 7.1, 9.5, 7.6 |
| Overwrites | 5.7, 4.9, 5.2 | 10.7, 9.7, 9.3 | 7.3, 7.3, 6.8 | 7.4, 7.5, 7.0 |

The echo and Rightlink took turns, each offered 200,000 a second by 9,000 unpipelined clients. The echo cost 16.4, 16.3 and 16.3 µs over 6 s, and by its own count served 176,000 to 180,000 a second.
Rightlink cost 26.6, 28.5 and 27.9 over 8 s, with a p99 of 16.3, 17.9 and 12.2.

One client, 200 operations a second for 4 s, median/p99: lookup 0.64/1.55, scan 0.65/1.83, insert 1.43/2.42. That is slower than in the second sitting, and we do not know why.

## Fifth sitting: etcd, PostgreSQL and the baseline again (`552d5b3`)

Three whole sweeps of `tools/compare/run --duration 4s --warm-up 2s`, with fewer rates than its own, and with mimalloc in the rivals' generator. Every row is in [compare.csv](figures/compare.csv).

| | Highest rate tried with a median p99 within 10 ms | p99 there | CPU, µs | Next rate | p99 there | Most served, median |
|---|---|---|---|---|---|---|
| Rightlink, pipelined | 700,000 | 7.2, 9.4, 12.5 | 8.3 | 850,000 | 10.1, 11.8, 13.3 | all of 1,000,000 |
| Rightlink, 9,000 clients | 100,000 | 5.5, 5.4, 5.6 | 37.8 | 200,000 | 7.3, 10.9, 13.2 | all of 250,000 |
| Baseline, pipelined | 300,000 | 5.9, 6.5, 7.4 | 19.4 | 500,000 | 15, 52, 87 | 672,000 |
| PostgreSQL | 40,000 | 5.4, 6.7, 8.1 | 149 | 50,000 | 20, 18, 301 | 53,000 |
| etcd | 18,000 | 7.6, 9.0, 10.4 | 322 | 25,000 | 13, 15, 24 | 56,000 |

- The new allocator did not move the rate at which either rival holds 10 ms.
- Most points got worse from sweep to sweep. In the third, the virtual machine waited 15 s for its host's cores, against 1.4 and 2.6.
- One run of Rightlink at 300,000 had a p99 of 20, with a lag of 13.5.
- No measured request failed. Seven warm-ups of Rightlink or its baseline had requests refused; we did not record which.

**A cold start**, 500,000 pipelined for 6 s with no warm-up, before each sweep. Two runs had no failure, and a p99 of 6.8 and 7.8. In the other, waits rose to 494 ms and fell back after 0.8 s,
20,606 requests failed (the sampled error was a refusal for overload), and p99 was 360. With the fourth sitting's, that is two bad starts in four.

## Sixth sitting: before the last two fixes (`b74257a`)

Those fixes are to the log's reserve on a full disk, and to `drain`. "Cold" is a new cluster with no preload, so its first seconds count. "Loaded" had 500,000 records first.
Runs last 8 s unless a line says otherwise. In this sitting and the next, the baseline (`cf68eff`) and this version took turns, with this version's generator.

| p99 | Baseline | `b74257a` | CPU of the baseline, µs | Of `b74257a` |
|---|---|---|---|---|
| 150,000, 9,000 clients, cold | 210, 71, 42 | 59, 9.7, 9.5 | 37.6 to 37.8 | 27.9 to 30.6 |
| 250,000, 9,000 clients, cold | 391, 537, 725 | 598, 619, 483 | 25.6 to 26.6 | 23.3 to 25.1 |
| 300,000, pipelined, cold | 14.1, 7.7, 18.2 | 4.2, 4.4, 4.3 | 18.3 to 19.0 | 15.8 to 16.1 |
| 700,000, pipelined, cold | served 510,000 to 663,000 | 6.9, 6.8, 108 (lag 102) | 6.2 to 7.8 | 7.4 to 7.6 |

**A crowd of 250,000 a second is still too much for a new cluster's first seconds**, as it was for the baseline. The echo, offered the same, cost 17.0, 15.8 and 16.5 µs.

| One run each, unless there are three figures | Served | Median | p99 | Failed | CPU, µs | MiB |
|---|---|---|---|---|---|---|
| One depot, 64 connections, 6 s | 500,000 | 4.1, 3.6, 3.8 | 6.8, 6.0, 6.5; lookups 5.2, 4.3, 4.8 | 0 | 11.7 to 12.1 | 237 |
| The same with overwrites | 500,000 | 3.7, 3.9, 4.2 | 7.2, 6.6, 7.0; lookups 5.0, 4.7, 4.9 | 0 | 12.3 to 12.6 | 111 |
| Pipelined and loaded, 60 s | 700,000 | 3.7 | 15.9; lookups 6.8 | 0 | 7.7 | 1,223 |
| The same, 30 s | 850,000 | 4.9 | 14.0 | 0 | 7.1 | 1,211 |
| 64 MiB of cache, 6 million records first, 30 s | 300,000 | 2.5 | 4.7 | 0 | 18.3 | 231 |
| 1,300,000 offered | 1,216,000 | 21 | failures | 667,876 | 5.2 | 733 |
| 2,400,000 offered | 1,261,000 | 815 | failures | 8,245,664 | 4.7 | 893 |

In the last, answers and refusals together came to less than was offered, so waits grew steadily to 1.45 s. At 2,200,000 they had [settled near 70 ms](following-the-bottleneck.md#13-retries-that-made-an-overload-slow).

**Earlier that day**, `73ed987` and `6096a60` took turns, loaded. Between them lie the tidying of the protocol, the new index, the new allocator and the longer beats.

| p99 | `73ed987` | `6096a60` | CPU before, µs | After |
|---|---|---|---|---|
| 250,000, 9,000 clients | 26, 10.4, 12.2 | 8.3, 8.4, 7.5 | 25.6 to 26.2 | 23.2 to 24.2 |
| 850,000, pipelined | 90 (7,536 failed), 9.8, 14.5 | 7.8, 10.9, 203 | 6.9 to 7.2 | 6.8 to 7.0 |
| 300,000, 64 MiB of cache, 5 million records first, 6 s | 5.4, 6.0, 4.9 | 6.0, 7.4, 5.0 | 18.9 to 19.3 | 18.5 to 19.5 |

One of the last three runs of `6096a60` had four elections more than it needed. We did not record whether they fell in its preload.

**Ten minutes at 200,000** from 9,000 clients, cold, at `8c7b2d4` built as one unit: all served, median 5.4, p99 11.2, 29.2 µs, 1,238 MiB. Each replica wrote 11,293 MB for 4,680 inserted, or 2.4 times.
It had 32 windows over 10 ms, **which is worse than the fourth sitting's nine**. The host withheld 85 s of processor time meanwhile, and the beats are longer now. We have not told those apart.

```
 38.9/74   9.7/13   9.1/12   9.6/13   9.6/12  11.8/66
 11.5/16  12.9/17   9.5/12   9.0/12   8.2/11  10.2/14
 11.3/14   8.2/11   9.5/12  11.3/15   9.6/12  15.1/20
 10.4/15  15.9/21  10.6/14  14.0/19  10.4/13  10.8/16
 10.4/14  11.4/14  10.0/13  10.8/14  10.9/14  11.1/14
 11.9/16  10.8/15  11.8/16  11.3/14  14.8/24  12.4/17
 11.4/18  11.3/17  11.3/15   9.9/13  10.0/14  10.3/13
  9.5/12  10.9/14   9.2/11   9.5/12   8.1/10   8.3/11
  8.4/11   8.2/10   8.6/12   8.4/11   8.7/11   9.8/40
 10.1/36   9.4/12  10.2/13  10.0/12  10.0/13   9.9/14
```

## Seventh sitting: the final version (`5e4f83f`)

The host withheld 4 to 18 s of processor time in each of this version's three rounds, against about 1 s in the sixth sitting. No request to it failed.

| p99 | Baseline | Final | CPU of the baseline, µs | Of the final |
|---|---|---|---|---|
| 150,000, 9,000 clients, cold | 410, 74, 65 | 13.6, 15.0, 18.8 | 35.9 to 37.5 | 30.4 to 31.5 |
| 250,000, 9,000 clients, loaded | 1,122, 959, 586 | 16.3, 14.5, 12.0 | 25.9 to 26.8 | 24.7 to 25.7 |
| 300,000, pipelined, cold | 16.5, 15.2, 259 | 4.6, 5.0, 4.8 | 17.9 to 18.4 | 16.6 to 16.8 |
| 700,000, pipelined, cold | served 513,000 to 591,000 | 17.9, 8.3, 8.4 | 7.0 to 8.2 | 7.5 to 7.9 |

The baseline's median is still the better with 150,000 from 9,000 clients: 3.4 to 3.8 against 4.4.

**Ten minutes at 150,000** from 9,000 clients, loaded: all served, median 4.1, p99 6.0, longest stall 53, 28.9 µs, and no needless election. **Every window is within the target.** Memory peaked at 1,242 MiB
with a cache of 1,024. Each replica wrote 8,912 MB for 3,510 inserted, or 2.5 times, and kept 3,596 with the preload.

```
  6.4/20   5.6/12    5.6/7    5.7/7    5.8/7    5.8/7
   6.1/7    5.9/7    5.8/7    5.8/7    5.7/7    5.8/7
   5.7/7    5.6/7    5.8/7    5.6/7    5.7/7    5.6/7
   5.6/7    5.7/7    5.9/7    6.2/8    6.3/7    5.9/7
   6.1/8    6.0/7    6.0/8    6.1/7    6.0/8    5.7/7
   5.8/7   6.0/25    6.0/7    6.1/8    5.9/7    5.7/7
   5.7/7    5.8/7    5.8/7    6.2/8   8.6/17    6.0/7
   5.8/7    5.9/8    5.9/8    5.9/8    5.9/7    6.0/7
  6.3/23    6.4/9    6.1/7    6.4/8    6.4/8   6.6/19
   6.2/7    6.2/7    6.2/7    6.2/8    6.6/8    6.5/9
```

On another machine of the kind, loaded, three runs each:

- 200,000 from 9,000 clients: p99 7.7, 8.0 and 7.8, at 26.7 to 27.8 µs.
- 850,000 pipelined: p99 51, 54 and 30. The generator lagged by 44 and 47 in the first two. The third had a stall of 308 that we cannot explain.
- One client, median/p99: lookup 0.42/1.12, scan 0.44/1.75, insert 1.10/1.94. So the fourth sitting's slower figures did not last.

## What the safety work cost

Recovery, incarnations, streams and the changes to storage were measured alternately with `77fe66f`, with `tools/measure/load`, on 32-core AMD EPYC machines that
ran nothing else. Each cell has three runs, and times are in ms. No answer was wrong.

| Runs of 4 to 8 s | Figure | `77fe66f` | `7d11ddc` |
|---|---|---|---|
| 700,000 a second, pipelined | p99 | 7.8, 7.8, 7.7 | 6.4, 7.5, 6.7 |
| 1,800,000 offered, pipelined | served, millions | 1.25, 1.24, 1.12 | 1.22, 1.17, 1.26 |
| 150,000 a second, 9,000 clients | p99 | 6.1, 6.3, 11.8 | 6.6, 7.3, 7.4 |
| 2,000 a second, 256 clients | median | 0.9, 0.9, 0.9 | **1.2, 1.2, 1.2** |
| | p99 | 1.7, 1.5, 1.7 | **2.5, 2.4, 2.5** |
| Six nodes at 150,000, one killed | longest stall | 50, 70, 54 | 61, 63, 70 |
| | p99 | 6.8, 7.9, 8.6 | **12.9, 10.5, 9.4** |
| A new cluster hit with 250,000 | longest stall | 59, 143, 124 | 120, 127, 130 |

The light load had become a third slower. Our guess was the first pass over the log's file. A write to a block that was never written has metadata to sync, and
a frame of 4 KiB meets such a block every time, where one of 512 bytes met it less often. If so, longer runs would not show it. They hardly do, although they ran on
another machine, so they do not prove the cause. We did not repeat the run on six nodes.

| Runs of 30 s | Figure | `77fe66f` | `f2e8fe0` |
|---|---|---|---|
| 2,000 a second | median, first 10 s | 0.84, 0.86, 0.86 | 0.94, 0.88, 0.88 |
| | median, last 10 s | 0.86, 0.83, 0.83 | 0.88, 0.79, 0.85 |
| | MB written by each node | 36, 34, 33 | **97, 97, 98** |
| 150,000 a second | p99, first 10 s | 7.8, 6.5, 7.0 | 8.1, 8.8, 7.2 |
| | p99, last 10 s | 6.2, 5.8, 5.8 | 6.0, 6.1, 5.5 |
| | CPU for an operation, µs | 29.6, 27.8, 28.3 | 29.5, 28.8, 27.2 |
| | MB written by each node | 450, 454, 447 | **537, 533, 538** |

What lasts is the bytes written. About 175 MB were inserted in a run at 150,000, so the ratio went from 2.6 to 3.1. That is the price of never writing to a sector that holds an
acknowledged frame ([disk-faults](disk-faults.md)).
