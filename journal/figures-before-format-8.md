# The figures that the README gave at `53923e61`

**Every figure in this section is of `61b4a9f` or an earlier build,** except those of memory that link to bug 65. The fixes since then [cost some speed](cost-of-correctness.md): in three runs of `c7cd14cd` on three nodes the peak was 17% lower, a scanner waited
1.2 ms longer, and the p99 at 700,000 a second was 22 to 942 ms. The worst stalls were 80 ms after a kill, 311 ms after a freeze and 552 ms after a silent cut.

300 nodes that held 4 billion records served 500,000 operations a second from 9,000 scanners for ten minutes, with TLS and through proxies. The median was 7.4 ms and the p99 32 ms,
on a network whose round trip is 1.7 ms, and 0.012% were refused. That was one run, with values of 16 bytes. [docs/performance.md](../docs/performance.md#three-hundred-nodes) has that run and the worse ones, and [the journal](many-light-nodes.md) has many nodes on one box, and overload.

The rest of this section is of three nodes. Measured on a 32-core AMD EPYC virtual machine that ran nothing else. Three replicas share 8 cores and one disk, and
syncs are real. The load is open loop: 30% inserts, 50% lookups and 20% short scans over 200 depots, with every answer
checked. None was wrong. Most figures are from before the latest work on safety and on large clusters, which changed those that we measured again little
([safety](results.md#what-the-safety-work-cost), [large clusters](many-light-nodes.md)). With TLS, though, the p99 of a cold start became up to four times as long. All
are without the watermark that a machine now keeps by default, which [adds about a millisecond](two-of-three.md#what-it-costs).

With p99 within 10 ms, Rightlink serves 700,000 pipelined operations a second. An outside review measured 300,000 from PostgreSQL behind
an application server that batches its statements, against 750,000 from Rightlink in the same sitting. So the lead is at most 2.5 times, and at
moderate load PostgreSQL's lookups are as quick as ours or quicker. These figures are without TLS. `tools/compare/run` does not yet batch
the rivals' statements, so its results flatter Rightlink ([how they are set up](rivals.md)).

![What 9,000 clients saw at 200,000 operations a second, in the worst run of each failure, in an earlier build](../docs/figures/failover.png)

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
| Memory otherwise | cache + 256 MiB | cache + 218 MiB over the 10 minutes, and up to + 219 in nine runs with a swamped disk, where it was + 393 until [writes were made to wait](bug-65-memory-passes-its-bound.md). A heavier flood once reached + 425, and up to + 217 in twelve runs once values had budgets. Other floods of large values, with slow disks and paused nodes, reached + 293, and a heavier one + 470 in a debug build. That one has stayed below + 230 since requests have memory of their own | **missed** with many callers over gRPC: see bug 65 |
| Bytes written for each byte inserted, on one replica | 3 | 3.1 at 150,000/s over 30 s, since the log writes whole 4 KiB sectors. It was 2.6 before, and light loads do worse | **just missed** |
| Bytes kept | 1.4 | 1.0 | met |
| Served when offered twice the peak | 80% of peak | 1,261,000/s of 2,400,000, the most that we saw, but waits grew to 1.4 s. With 2,200,000 they settled near 70 ms | met for the rate |

A new cluster has every key in one group. If 9,000 clients bring it 250,000 a second from its first instant, they wait up to 0.75 s at first. One idle
client's lookup takes 0.4 ms, and its insert 1.1 ms. Every run, and the commit that it measured, is in
[journal/results.md](results.md) and [journal/failover.md](failover.md).
