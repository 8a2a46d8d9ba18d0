# Where the time went at `d796e2ab`

**The main job** is to record scans durably and read them back. **The number** is operations a second for each server core at p99 ≤ 10 ms, held for minutes.
**The target** is 2,500,000 operations a second and 120 days of history on 300 machines, with no failed request when a zone goes and returns at 60% of the peak.

## At full size

**The question.** One computer cannot hold 4 billion records. The last run of that size in the journal failed 7 to 8% of its requests, and read nothing back. Does this commit carry the brief's load, is every acknowledged write there after faults, and do the operator's commands work at that size?

`tools/measure/fleet` ran the release profile with TLS, default settings and values of 16 bytes, on the hosts of [the first such run](where-the-time-goes.md): 75 of four cores with four nodes each, and 18 for 9,000 scanners and their proxies. That page explains the columns and the limits (a) to (e), which are carried over.
**Each row is one run,** in this order. No answer was wrong, and no node crashed. A round trip took 2.2 to 2.9 ms, with a p99 of 25 to 33, and a sync 0.12 ms. A tenth of the servers' time was stolen.

| Phase | Took, or served | The limit | Half; 90%; the last had finished, s | Request: median; p99, ms | Within a node: median; p99, ms | Computing; sending; disk; other; stolen; idle, % | Why the last tenth was last |
|---|---|---|---|---|---|---|---|
| Start | 4.3 s | 0.3 s (a) | 2.7; 2.8; 3.1 | | | 3; 4; 0; 17; 7; 69 | Slower machines: 1.0 cores stolen against 0.16 |
| Load 4 billion records | 344 s | 23 s (b) | 308; 321; 344 | | | 38; 8; 12; 19; 7; 15 | Slower machines: 0.78 stolen against 0.22, with equal shares |
| A bare echo, 500,000/s for 15 s, one in flight | **19,275 failed** | | 15; 15; 18 | 3.2; 3,097 | | 2; 3; 1; 9; 7; 78 | Two generators fell behind. One echo host had 2.4 cores stolen |
| The main job, one in flight, 60 s | **296,502 failed,** or 1% | 5.4 ms (c) | 60; 60; 63 | 12; 4,981 | Read 2.8; 16. Write 3.8; 15 | 11; 4; 6; 17; 10; 51 | Four generators fell behind: 0.53 stolen against 0.16 |
| **The main job, eight in flight,** 120 s | **All** | 5.4 ms | 120; 120; 120 | **12; 248** | Read 3.1; 18. Write 4.1; 18 | 10; 4; 5; 16; 9; 55 | Slower generators: 0.84 stolen against 0.18. They were themselves 93 ms late at p99 |
| The same for 180 s, with faults (f) | **2 of 90 million failed.** All 26.7 million writes were read back | | 193; 207; 213, with the reading back | 13; 391 | Read 3.6; 33. Write 4.7; 32 | 11; 4; 5; 16; 10; 53 | The zone's cut: **a stall of 5.1 s** |
| Count everything | 23.5 s | 0.6 s (e) | Not measured | | | | |
| Kill all 300 nodes and start them with no marks | All served within 13 s | | Not measured | | | | |
| Check | 18 s; sound, with the count's 4,053,374,992 records | 1.9 s (e) | Not measured | | | | |
| The main job for 150 s, with `set parcel-index on` at 28 s | **347,160 failed,** from 33 to 69 s | | 150; 150; 151 | 18; 1,270 | Read 4.7; 100. Write 6.1; 120 | 19; 6; 6; 18; 11; 40 | More work on every node: 161 threads waited for a core, against 35 |

(f) The host that had been the busiest was cut off at 37 s, had its nodes killed and started with no marks, and returned at 55 s. A zone of 25 hosts was cut off from 97 to 128 s. No disk lost unsynced writes.

**What a request waits for,** with eight in flight. A read's median is 12 ms at the scanner, 8.0 at the proxy and 3.1 at the node, of which 2.6 is the round to a follower. A crossing to the node takes 2.2. So about 7 ms are spent on the generators' hosts, in the proxy and the scanner's queue.
The proxies took 14 cores, and their threads waited for a core for three quarters as long as they ran.

**What the nodes spend.** 51 cores, or **102 µs an operation, against 5 at the peak of three nodes.** In each second they send 149,000 envelopes, write to a disk 142,000 times for 600 MB, and read 940 MB, while the inserts have 7 MB.
In those two undisturbed minutes there were also 365 handoffs, 127 changes of leader and 31 probations. Ten nodes had nearly all the load, and the three busiest were 66 to 70% busy.

Three `snapshot` commands took 0.14 to 0.25 s each, and left five snapshots. One `status` of four with the default timeout said that 13 of 300 machines were up. Those are bugs 759 and 802, and the index's build is bug 796.

## On one computer

These are alternating runs on an otherwise idle 32-core EPYC, of the builds that users install, with real syncs and the standard workload. Three nodes share 8 cores, with default settings. Each run had a new cluster with a million records. No answer was wrong, and requests failed only at the peak.

| Load | `49cb1986` | `d796e2ab` | The limit |
|---|---|---|---|
| The pipelined peak, thousands a second | 993, 1,076, 1,172 | 1,006, 1,010, 1,004 | 2,700 |
| 500,000/s, pipelined, for 20 s: the median, ms | 4.1, 3.3, 3.0 | 2.9, 3.1, 3.2 | 1.1 |
| There, the p99 | 14, 8.5, 11 | **13, 34, 32** | |
| The same for 150 s: the p99 | 180, 25, 16 | **73, 42, 56** | |
| There, spans of 10 s within 10 ms, of 15 | 1, 4, 4 | **0, 0, 0** | |
| 9,000 TLS scanners at 100,000/s: the p99 | 6.9, 13, 8.0 | 9.7, 67, 7.3 | |
| One node is frozen for 5 s at 600,000/s: the slowest request | 245, 244, 233 | 210, 208, 206 | |
| One is cut off | 266, 233, 252 | 206, 270, 206 | |

So the tail seems to have become worse, though both have bad runs, and the disk's own latency was not recorded. In the last two rows the survivors could use the lost node's cores, and no request failed.
The first version, `cf68eff`, peaked at 630,000 to 677,000 in an earlier sitting, where batched PostgreSQL held 10 ms at 300,000.

## Is the tail a regression?

A later sitting had the same cores and load, and timed a small synced write before and after each run. All three programs had the release profile, and took turns under one generator. `e04f9ff2` is `d796e2ab` with the fixes of bugs 701 to 837.
The disk's median was 0.12 to 0.21 ms, and its p99 0.22 to 0.67. No answer was wrong.

| | `49cb1986` | `d796e2ab` | `e04f9ff2` |
|---|---|---|---|
| The pipelined peak, thousands a second | 1,033, 825, 988 | 981, 902, 967 | 612, 1,052, 912 |
| Of the 8 cores, stolen meanwhile | 0, 1.85, 0.04 | 0, 0, 0 | 2.59, 0, 0.48 |
| 500,000/s for 100 s: the p99, ms | 14, 110, 37 | 3,097, 29, 41 | Timeouts, 34, 46 |
| Stolen meanwhile | 0.03, 0.69, 0.14 | 0.67, 0.09, 0.21 | 1.90, 0.01, 0.49 |
| Requests that failed | None | 353,612 in the first | 1,783,360 in the first |
| Spans of 10 s within 10 ms, of 30 | 2 | 0 | 0 |

**The tail follows the stolen time more than the program.** With little stolen, the p99 was 14 and 37 ms for `49cb1986`, 29 and 41 for `d796e2ab`, and 34 for `e04f9ff2`. Those ranges overlap, so we did not bisect: one step would have taken more runs than the whole table.
A small regression is not ruled out. The fixes cost nothing that shows at the peak.
