# The figures while format 10 was built

This was the page on performance until all of its figures were taken again with one commit. They come from a dozen builds, so they cannot be compared with each other.

Each section names the commit that it measured. Except on separate machines, the computer is an idle 32-core AMD EPYC virtual machine with one disk and real syncs. Three nodes share 8 cores, unless a row says otherwise.
The load is open loop: 30% inserts, 50% lookups and 20% scans of 20 rows, over 200 depots. No answer was wrong. Each run had a fresh cluster. The release is `53923e61`.

## Pipelined clients

These are of a [guided build](../docs/operations.md#installing) without LTO, from shortly before `f1dd422b`. The command is `tools/measure/load -- --clients 9000 --connections 14 --preload 1000000 --rate N`. A peak is the later part of 5 s in which 1,800,000 a second are offered.

| Load and figure | Measured | Target |
|---|---|---|
| The peak, thousands/s | 1,040, 1,082, 1,184 | 1.5 times the 878, 1,012 and 1,113 of `49cb1986`: **missed** |
| The same with `--shards 2`, which is worse for scanners that connect directly | 1,448, 1,347, 1,459 | |
| 500,000/s for five minutes, once: p99 of each 10 s, ms | 7 to 36 for two minutes, then 12 to 49 | 10 at 900,000/s: **missed** |

[The journal](what-holds-the-rate-down.md) says what limits each.

## Scanners, one depot and an idle client

These are single runs of 6 to 8 s, of a `--release` build from shortly after `f1dd422b`. The command is the same, with `--secure` and no `--connections` for scanners. The load begins at its full rate.

| Load and figure | Measured | Target |
|---|---|---|
| 9,000 scanners with TLS, 100,000/s: p99 of the first 2 s; of the rest, ms | 7.8; 5.6. In another run 44; about 6 | |
| 140,000/s | 8.3; 7.6 | |
| 170,000/s, twice | 36; 9.0 and 20; 8.2 | 10 for the rest. Twice that for the first 2 s: **missed** |
| One depot on 18 cores, pipelined | 1,000,000/s with a p99 of 44 ms | 1,300,000/s: **missed** |
| An idle client's median insert, ms | 1.3 | 1.4 times a floor of about 0.6: **missed** |

170,000 a second takes four fifths of the cores. On a host that lost time to its hypervisor, that load fell behind and requests failed. [The journal](placing-ahead.md) has those runs.

## The main loads

These are three runs of `d85b7810`, built with 16 codegen units and no LTO. The command is `tools/measure/load -- --clients 9000 --preload 1000000 --duration 10s --rate N`, with no warm-up. It pipelines with `--connections 14`.
No request failed. [The journal](cost-of-the-fixes.md) has the whole commands, and the same runs of `ddb46317`, which peaked at 831 to 978 thousand and was itself slower than in earlier runs.

| Load and figure | `d85b7810` | Target |
|---|---|---|
| 500,000/s, pipelined: the median insert, ms | 4.6, 4.9, 6.1 | |
| There, the p99 | 110, 28, 112, with the generator itself 100, 6 and 2 late | |
| `tools/measure/bulk`: sorted import, thousands of records/s | 939, 946, 793 | 3 times the release's 446: **missed** |
| Shuffled import | 603, 701, 570 | 6 times its 124: **missed** |
| Restore | 1,265, 1,396, 1,314 | Twice its 666 to 705: just **missed** |

The last three rows are of `5cb3a07e`. The targets' figures for the release and the floor are from [other runs](last-measurements.md).

**All figures below are of older commits.** Since `ddb46317`, the median insert has grown by 23 to 42% and the p99 to as much as 3.5 times, while the peak has fallen by about a tenth. [The journal](last-measurements.md) has those runs and their whole commands.

## Beside other stores

![Latency and processor time against load](figures/compare.png)

These are of `698f49ec`. `tools/compare/run --duration 5s --warm-up 1s` gives each store three replicas, and pipelined or batched clients. All data fits in memory. The points are at 200, 300, 450, 650 and 1,600 thousand a second.

| | p99 at 300,000/s, ms | At 650,000/s | Peak, thousands/s |
|---|---|---|---|
| Rightlink | 4.6, 5.4, 16 | 6.0, 5.5, 5.4 | 1,156, 1,124, 1,073 |
| The release | 47, 23, 20 | 9.7, 8.9, 9.2 | 1,006, 1,011, 987 |
| The first version, `cf68eff` | 5.3, 5.7, 6.6 | 5,014, 287, 5,014 | 571, 641, 627 |
| PostgreSQL | 7.6, 9.0, 11 | 1,393, 1,737, 2,212 | 513, 495, 479 |
| Valkey, six shards | 7.6, 7.8, 8.2 | 50, 83, 55 | 815, 765, 798 |

The first column's tails of 16 ms and more are mostly the generator's own lateness. **Three times the best rival is missed:** Rightlink held 10 ms at about twice their rate, and peaks at 1.4 times Valkey's.
Valkey keeps all data in memory, can lose acknowledged writes in a failover, and can show a write that no replica has. PostgreSQL has no failover of its own, and reads without asking a standby.

## On one machine

These are of `698f49ec` with the release profile, which took turns with the release under the same generator. The command is that of the main loads, with `--duration 6s`.

| Load and figure | `698f49ec` | The release | Target |
|---|---|---|---|
| The peak on 18 cores, with the generator full | 1,537, 1,805, 1,638 | 946, 966, 936 | 2.2 times: **missed** |
| 14 proxies, offered 500,000/s: thousands served | 412, 441, 417 | 433, 426, 424 | All: **missed** |
| gRPC lookups from `h2load`, unchecked, thousands/s | 321, 421, 305 | 182, 231, 185 | Twice: **missed** |
| Inserts of 4 KiB, MB/s | 170, 181, 178 | 149, 152, 151 | 60% of `dd`: **missed** |
| Of 64 KiB | 270, 200, 200 | 200, 150, 170 | The same: **missed** |
| 300,000/s with hot keys: p99 | 4.8, 31, 5.2 | 8.8, 11, 8.6 | |
| Bursts every 200 ms | 73, 79, 93 | 73, 64, 70 | |
| Bad clocks | 6.0, 4.8, 5.1 | 6.9, 7.3, 29 | |
| Long scans | 5.1, 4.7, 6.9 | 56, 6.9, 8.3 | |

**Floors,** mostly from `tools/measure/floors`. A bare pipelined exchange takes 1.8 µs of processor time, and an operation at the peak 4.6 to 5.0. With TLS at 170,000/s those are 16 and 37 to 38 µs.
Three `dd` wrote 763 to 1,091 MB/s each, and the disk allows a bulk load 4.0 to 6.3 million records a second.

## Clients and analytics

These are of `43eef6d7` with the release profile, and with the client on four cores of its own. The commands are `tools/measure/python --records 400000`, `libraries --records 600000` and `analytics`.

| Thousands a second | Python | The package of `49cb1986` | Target |
|---|---|---|---|
| Lookups from one thread | 2.6, 2.7, 2.8 | 1.0, 1.0, 1.0 | 5 times: **missed** |
| Scans of 20 rows | 2.5, 2.5, 2.5 | 0.88, 0.81, 0.74 | 5 times: **missed** |
| `put_many` | 307, 336, 327 | 103, 105, 97 | 256 |
| `get_many` | 400, 357, 436 | 127, 117, 130 | 320 |

| Thousands a second | Rust | Go | Java | Target |
|---|---|---|---|---|
| Batched puts | 281, 390, 352 | 281, 354, 346 | 285, 320, 290 | Half of Rust's |
| Lookups from 32 callers | 64, 66, 67 | 50, 51, 51 | 45, 44, 44 | The same |

| Job | Seconds | Target |
|---|---|---|
| Five million scans into Arrow | 2.01, 1.12, 1.10 | 2, just missed in the first round |
| Into Parquet | 3.4, 2.8, 2.6 | |
| A filtered export finds 2,000 of 700,000 | 0.094, 0.089, 0.095 | 0.2 |
| A filtered scan does | 0.22, 0.20, 0.23 | |

## Faults, surges and features

These are of `d88c33b3`, built with 16 codegen units. A single figure is of one run.

| Tool in `tools/measure/` | Load | Result | Missed |
|---|---|---|---|
| `failover` | The busiest of 6 nodes is killed at 700,000/s | None failed; stalls of 18 to 24 ms in five runs | |
| | A zone of 12 nodes is killed, frozen and cut off at 70% of the peak | Through proxies none failed, and stalls stayed under 1 s. Without, up to 8% failed in nine runs of ten | **No failure** |
| | [One of 3 nodes is away for 5 s](returns.md) at 60% of the peak, on this release | None failed. A kill stalls one depot for 53 ms, and 200 depots for 51 to 314, or up to 274 with an empty disk. A freeze or a cut stalls for 261 ms | **100 ms**; 500 |
| | The same for 270 s, with 200 depots | 18% were shed | **No failure** |
| `load` | 9,000 TLS scanners reconnect, on this release | None failed; a p99 of 0.6 s in that second; 1.8 dials each | 2 dials |
| `surge` | 1,000,000/s at once on 6 nodes | None failed; stalls of 2.4 s, and 1.7 after the third second | **Settled in 3 s** |
| `overload` | Ten times the peak of 12 nodes on 2 cores | 90% of the peak served, with a p99 of 379 ms; normal 1.2 s later | **1 s** |
| `scale` | 300 nodes at 500,000/s | None failed; p99 141 ms; stalls of 275 ms while growing and 940 while draining | **15 ms; 500 ms** |
| | 1,000 nodes at 50,000/s, and one is killed | None failed; 2.3 cores when idle | |
| `snapshots` | [A snapshot is opened](snapshots.md#what-it-costs) on 300 nodes at 50,000/s, at `4045c956` | 112 ms at the median. With three a second, the load's p99 rose from 12 to 64 ms | **100 ms** |
| `feed` | 1,000 readers at 500,000/s | A scan arrives in 15 ms at p99; the nodes work 14% more | **10%** |

`7de6073a` [counted](counts-and-exports.md#what-it-costs) ten million records in 0.28 s, [indexed](parcel-index.md#what-it-costs) them in 49 s, and found a parcel in 4.1 ms at p99.
In single runs of `tools/measure/index`, three nodes [indexed 100 million records](sorted-index-build.md#what-it-gained) in 167 s with no request failed. That was before entries gave way to requests, and a later run had done 70 million after 108 s.
A [lookup by parcel](lookups-at-scale.md#at-an-equal-rate) took 7 to 8 times as much processor time on 300 nodes as on 3, which **misses** 3 times. A lookup by key took 6 times as much.
With the index, the [p99 of inserts](redo-log-of-entries.md#what-it-gained) on six cores was 1.5 to 1.7 times that without at 50,000 a second. At 150,000 none failed, but it was 6 to 15 times, which **misses** twice.

In [two runs](standby.md#what-it-costs) of `tools/measure/standby`, with eight cores a site and only the bucket 80 ms away, a standby was 1.3 s behind 147,000 inserts a second, and at most 2.1 s. It caught up at 5.4 times that load, and at 3.8, which **misses** five. In one run under load, clients waited 0.8 s for a planned cut-over and 0.7 s for a forced one.

With [200,000 extents](many-extents.md#old-reads), the p99 of old lookups was 1.3 times that with no moves once the client had learnt its routes. With its first seconds it was 177 ms, which **misses** 1.5 times, and so do scans.

[Single runs](after-a-bulk-load.md) of builds up to `d1978518`, mostly on a busy computer, tried much data. With 9.5 million leaves and `--cache-mb 256`, a node peaked at 483 MiB, restarted in 1.1 s and was checked in 3.3 s. Its longest turn, 374 ms, **misses** 50.
A scan in JSON takes 38 bytes of disk, and a cold lookup reads 12 KB. An interrupted repair resends at most 35 MB. [Earlier](segments-off-the-thread.md), a dead machine was repaired at 332 MB/s, and a wiped disk at 281 with five times the p99, which **misses** twice.

## On separate machines

Each host had four virtual cores, of which the hypervisor withheld up to a fifth, and round trips took 2 ms or more. `tools/measure/fleet` ran the loads, and [the journal](the-target-on-separate-machines.md) has all runs. They are of `f1dd422b`, except that the last row is of `d88c33b3`.

| Hosts | Load | Result |
|---|---|---|
| 75, with 300 nodes and 4 billion records | 500,000/s through proxies for ten minutes, with eight requests in flight for each scanner. A host loses power, and a zone is cut off | **2.1% failed,** nearly all at two generators that fell behind; median 23 ms. A bare echo failed 0.8% |
| The same | The same for 100 s, with one in flight | **23% failed** |
| 30 | 2,500,000/s, pipelined | **3.7 to 10% failed** in four runs. `49cb1986` failed 4.9% |
| 3; 24 | Lookups by parcel, at most | 33,000 and 125,000 a second |
| 3; 30 | The peak with equal depots, millions/s | 0.78, 0.94, 0.87; 5.52, 5.58, 5.67. That is 64% of linear, and **misses** 80% |

## What breaks first beyond Tollgate's size

These are single runs at two sizes, on one computer with 32 cores. [The journal](ten-times-the-size.md) has their commands and all their figures. The last column is extrapolated, and the worst comes first.

| What grows | At one size | At ten times that | At ten times Tollgate's 300 machines |
|---|---|---|---|
| **Lookups by parcel,** at 20 a second for each of 100 and 1,000 nodes | None failed; p99 102 ms | **All complete ones failed,** and 73% of stale ones. The cores were full, and lookups by key took 0.8 s | A complete one waits for a round of 6,000 groups, at least 300 ms. One machine makes all rounds |
| **`status`** on those nodes | 0.03 s | 4.2 s, just after that overload | It asks every machine |
| **The feed** there: a first pass, and its cursor | 1.1 s; 2.9 kB | 41 s; 30 kB | 90 kB, and a follower asks up to 6,000 groups each second |
| **`check`** there | 0.5 s | 5.2 s | It joins all summaries on one computer, in some 20 GB after a month |
| **Extents,** 20,000 and 200,000: a count, an export and a full backup | 0.08, 0.18 and 0.52 s | 0.33, 1.2 and 2.4 s | A month leaves about 250,000, and a client keeps 262,144 routes |
| A new client's p99 in those stores, with old reads | 12 ms | 100 ms | It grows with the extents that the client must learn |
| **The index's build,** of 10 and 100 million records | 13 s | 167 s or more | Groups sort side by side. With a trillion entries, each new one rewrites a page |

These limits are only extrapolated.

| | Tollgate | Ten times | What would have to change |
|---|---|---|---|
| **The busiest depot,** if it keeps 17% of the load. Its edge is on one group, which serves about 500,000 a second on a small host | 85,000 | **850,000** | The key. A large depot needs a number for each hall |
| **Facts about level 1** are on every machine, at a guess of 100 bytes each | 10 MB | 100 MB | Copy level 2 only where it is used |
| **The roster** is whole on every machine | 24 kB | 240 kB | Nothing yet |

What does not grow: a machine's data, groups and mates, its sample of others' loads, and the time to repair it. A node took 59 MiB in both of those clusters.
