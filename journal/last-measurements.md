# The last measurements

**The problem.** The published figures came from several builds, and none had the rivals beside it. So we measured again, in two sittings on an idle 32-core AMD EPYC virtual machine. No answer was wrong in any run that ended.
Below, `P` stands for `--clients 9000 --connections 14 --preload 1000000`, `S` for `--clients 9000 --preload 1000000`, and `T` for `--own-network --secure --client-cores 8-30`. Commands are in `tools/`, and times are in ms. None failed unless a row says so.

## The first sitting

This is `d88c33b3` with 16 codegen units. The host withheld 53 processor-seconds in the 339 s of the first six rows, and next to none afterwards.

| Command | Result |
|---|---|
| `measure -- P --rate 600000 --duration 8s` | Median 3.6, p99 9.0, stall 45; 10.6 µs |
| `measure T -- S --rate 100000 --duration 8s` | Median 3.7, p99 48, stall 114; 51 µs |
| `scale --nodes 300 --usual-leaves --records 1000000 --server-cores 0-21 --client-cores 22-31 --rate 500000 --clients 9000 --connections 10 --seconds 30 fill load grow drain` | Median, p99 and stall: 7.4, 141 and 282 when steady; 9.9, 95 and 275 with growth, which took 19 s; 9.5, 183 and 940 with the drain, which took 9 s |
| `scale --nodes 1000 --server-cores 0-27 --client-cores 28-31 --seconds 10 --patience 60 fill load kill rest idle` | 49,966/s with 11, 47 and 126; with the kill, 49,988/s with 10, 133 and 316; 2.27 cores and 8.9 GB when idle |
| `overload --nodes 12 --server-cores 0-1 --client-cores 2-31 --cache-mb 256 --factors 10 -- --clients 9000 --connections 24`, with files in memory | The peak was 429,667/s. At ten times that, 387,809 were served with a p99 of 379, and the generator was 4.7 late. Answers were back under 335 after 1.2 s |
| `measure-surge --nodes 6 --cache-mb 1024 --periods 1,3,10,20 -- P --rate 1000000 --duration 20s` | By period, 819, 1,063, 1,003 and 999 thousand served; stalls of 527, 2,438, 1,704 and 231; 91, 58, 17 and 46 handoffs. The p99 of each 10 s was 672 and 76 |
| `measure T -- S --rate 100000 --duration 11s --reconnect-every 6s`, twice | p99 688 and 754; stalls of 1,215 and 1,346; 17,677 and 22,636 dials, with those of the first placement |
| `measure-failover --nodes 6 --hosts 0-11 --client-cores 12-31 --rate 700000 --faults kill-leader --runs 5 --lasts 1 --rest 0 -- --clients 9000 --connections 14` | Stalls of 21, 18, 24, 20 and 23. The target asks for 20 runs |
| `floors --seconds 3` | Idle: median 0.137. Plain: 14.5 µs and 0.80. TLS: 16.1 µs and 0.97. Pipelined: 1.8 µs and 0.64. A sync took 0.119 alone, and 0.223 with three writers |
| `measure -- --clients 1 --rate 300 --mix 100/0/0 --duration 3s` | Medians of 0.98, 0.89 and 0.87; p99 2.7, 2.6 and 2.6. Two exchanges and a sync make 0.50. Those syncs had no pauses, so this floor is lower than [the earlier one](write-path-disk.md#one-idle-client) |
| `measure-feed --readers 0 1000 --node-cores 0-7 --bench-cores 8-19 --reader-cores 20-31` | 5.44 and 6.21 cores; medians of 2.4 and 3.9; p99 5.2 and 14.7. Scans arrived in 15 at p99, and all late uploads in 188 |
| `measure-queries --index-only --value-bytes 16 --records 100000000 --cache-mb 16384` | **Stopped after 843 s with no output.** 6.6 cores were busy on average. It prints nothing until it has loaded, indexed and looked up, so we do not know which was slow, or whether it would have ended. We had expected 600 s |

### A zone fails at 70% of the peak

Three clusters ran side by side with files in memory, each under `measure-failover --nodes 12 --runs 5 --faults kill-zone,freeze-zone,cut-zone` with one core for each zone.
A cell has the slowest answer during the fault and in the 5 s after it, with failures in brackets. The faults follow each other in one run of 35 s, so a backlog carries over.

| Clients | Before | Kill | Freeze | Cut |
|---|---|---|---|---|
| 3,000 direct, 68,359/s | 34 | 2,633; 4,946 (266) | 5,433 (548); 870 | 3,851; 5,112 (22,520) |
|  | 26 | 4,667; 5,042 (8,773) | 5,410 (2,617); 226 | 3,298; 5,101 (140,127) |
|  | 283 | 855; 65 | 499; 160 | 3,204; 5,059 (5,580) |
|  | 910 | 122; 503 | 496; 197 | 4,168; 5,068 (132,469) |
|  | 27 | 4,520; 5,081 (35,966) | 5,579 (2,723); 232 | 4,371; 5,069 (49,693) |
| 7 pipelined, 416,443/s | 73 | 4,257; 4,999 (89,543) | 3,380; 4,177 | 5,093 (268,570); 3,848 (775,418) |
|  | 290 | 1,210; 4,523 (43,172) | 4,961 (61,290); 5,039 (123,411) | 4,991 (99,010); 5,107 (387,524) |
|  | 173 | 225; 1,056 | 844; 1,370 | 3,029; 4,154 |
|  | 80 | 359; 3,664 | 4,960 (66,840); 324 | 4,147; 5,098 (240,842) |
|  | 2,249 | 2,442; 5,073 (116,714) | 2,307; 5,006 (1,150) | 5,029 (79,316); 5,057 (160,432) |
| 9,000 through 3 proxies, 162,263/s | 24 | 106; 150 | 777; 152 | 976; 323 |
|  | 31 | 124; 72 | 499; 41 | 591; 340 |
|  | 42 | 79; 90 | 831; 47 | 969; 570 |
|  | 26 | 99; 61 | 450; 42 | 440; 219 |
|  | 29 | 80; 172 | 557; 61 | 877; 76 |

Nearly all failures were shed or expired unsent. Two zones have 67% of the cores, so this load is at their limit. The third cluster's peak may have been its proxies', which would leave its nodes more room. Faults of one leader or host were not run.

The simulator did not show it. With a zone of 18 slow machines cut off for 8 s at about 70% of their peak, ten seeds of twelve failed no request, and the other two were failing some before the cut.

## The second sitting

This is `698f49ec` with the release profile, less its debug information. It took turns with `53923e61` and `cf68eff`, all under the current generator and client, so the release's figures are not those of its own client. `cf68eff` has no TLS, and was not run on 18 cores.

[The CSV](last-measurements.csv) has three sweeps of `compare/run --only rightlink released first postgres valkey --rates 200000 300000 450000 650000 1600000 --duration 5s --warm-up 1s`.
The steps are coarse: the rivals pass 10 ms between 300,000 and 450,000, and both this build and the release somewhere above 650,000.

The next rows are of `measure`, for 6 s. `W` is `--server-cores 0-17 --client-cores 18-31`. `U` is `--clients 9000 --connections 14 --preload 200000 --rate 300000 --duration 4s`, and `V` is `--clients 1000 --connections 14 --mix 100/0/0 --duration 4s --timeout 2s`.
A failure counts as a timeout in the percentiles, which are those of the slowest kind of operation.

| Flags | Build | Thousands served | Median | p99 | Longest stall | CPU, µs | The generator's lateness at p99 | Thousands failed |
|---|---|---|---|---|---|---|---|---|
| `-- P --rate 1600000` | Now | 1123, 1034, 963 | 132, 191, 237 | 5014, 5014, 5014 | 5373, 5077, 5126 | 4.6, 5.0, 5.0 | 5.4, 7.5, 5.7 | 2379, 3350, 3101 |
|  | Release | 889, 836, 808 | 1155, 1327, 1139 | 5014, 5014, 5014 | 4852, 5699, 4833 | 5.4, 5.6, 5.8 | 17, 20, 15 | 3209, 3494, 3839 |
| `--shards 2 -- P --rate 1600000` | Now | 1334, 1401, 1392 | 87, 83, 102 | 5014, 5014, 5014 | 5054, 5049, 5058 | 4.9, 4.7, 4.7 | 12, 15, 13 | 940, 499, 690 |
| `--shards 2 -- P --rate 900000` | Now | 900, 900, 900 | 4.8, 3.8, 4.0 | 69, 205, 61 | 177, 1236, 278 | 7.7, 7.7, 7.7 | 0.8, 1.5, 0.8 |  |
| `W -- P --rate 2200000` | Now | 1537, 1805, 1638 | 799, 635, 815 | 5014, 3768, 5014 | 5144, 4997, 5100 | 8.7, 7.9, 8.5 | 1884, 1417, 1638 | 1068, 77, 830 |
|  | Release | 946, 966, 936 | 5014, 1712, 2310 | 5014, 5014, 5014 | 4392, 4846, 4172 | 5.4, 5.3, 5.5 | 30, 22, 23 | 6295, 6288, 6448 |
| `W -- P --depots 1 --rate 850000` | Now | 850, 850, 850 | 3.8, 3.3, 3.7 | 7.6, 6.2, 7.2 | 22, 14, 18 | 11.6, 12.4, 12.4 | 0.6, 0.5, 0.6 |  |
|  | Release | 850, 850, 849 | 6.7, 6.2, 6.8 | 20, 12, 13 | 28, 24, 31 | 7.6, 7.2, 7.4 | 0.6, 0.4, 0.6 |  |
| `T -- S --rate 100000` | Now | 100, 100, 100 | 3.5, 3.4, 3.4 | 6.9, 6.1, 6.2 | 32, 32, 30 | 47, 42, 44 | 0.4, 0.3, 0.4 |  |
|  | Release | 100, 100, 100 | 5.0, 4.8, 4.9 | 11, 8.6, 20 | 51, 33, 91 | 51, 49, 51 | 0.4, 0.4, 0.4 |  |
| `T -- S --rate 170000` | Now | 169, 170, 170 | 4.6, 4.0, 4.4 | 82, 37, 39 | 182, 100, 90 | 38, 37, 37 | 0.4, 0.4, 0.4 |  |
|  | Release | 169, 170, 169 | 6.2, 5.5, 6.8 | 36, 12, 27 | 86, 43, 119 | 38, 36, 39 | 0.4, 0.4, 0.4 |  |
| `--own-network --secure --proxies 14 --proxy-threads 0 -- S --rate 500000 --threads 14` | Now | 412, 441, 417 | 89, 37, 159 | 2851, 1368, 2540 | 5033, 2583, 3882 | 11.3, 11.2, 11.6 | 297, 979, 619 | 0.16, 0, 0 |
|  | Release | 433, 426, 424 | 65, 33, 165 | 1540, 2040, 2359 | 2766, 4691, 3738 | 12.1, 11.9, 12.7 | 713, 449, 627 |  |
| `-- U --hot-keys 0.5` | Now | 300, 300, 300 | 2.0, 2.0, 2.1 | 4.8, 31, 5.2 | 13, 50, 13 | 18, 18, 18 | 0.5, 24, 0.9 |  |
|  | Release | 300, 300, 300 | 3.9, 3.6, 4.0 | 8.8, 11, 8.6 | 28, 37, 17 | 18, 18, 18 | 1.6, 3.2, 1.7 |  |
|  | First | 300, 300, 300 | 2.1, 1.8, 2.6 | 8.1, 6.5, 15 | 25, 22, 41 | 18, 18, 18 | 0.4, 0.4, 0.4 |  |
| `-- U --burst-every 200ms` | Now | 300, 300, 300 | 37, 35, 40 | 73, 79, 93 | 89, 89, 105 | 5.3, 5.0, 5.8 | 66, 76, 89 |  |
|  | Release | 300, 300, 300 | 39, 36, 35 | 73, 64, 70 | 99, 77, 84 | 5.4, 5.1, 5.5 | 57, 56, 52 |  |
|  | First | 300, 300, 300 | 73, 78, 77 | 160, 175, 185 | 173, 192, 197 | 7.4, 7.4, 7.5 | 66, 58, 64 |  |
| `-- U --stuck-clocks 0.1 --ahead-clocks 0.1 --backward-clocks 0.1` | Now | 300, 300, 300 | 2.3, 2.2, 2.1 | 6.0, 4.8, 5.1 | 19, 12, 16 | 19, 19, 19 | 1.2, 0.8, 0.9 |  |
|  | Release | 300, 300, 300 | 4.1, 4.0, 4.0 | 6.9, 7.3, 29 | 22, 42, 58 | 19, 19, 19 | 0.6, 0.7, 19 |  |
|  | First | 300, 300, 300 | 2.8, 2.3, 2.6 | 55, 12, 45 | 126, 35, 107 | 18, 18, 18 | 0.6, 0.4, 0.5 |  |
| `-- U --long-scans 0.01` | Now | 300, 300, 300 | 2.3, 2.1, 2.2 | 5.1, 4.7, 6.9 | 14, 15, 22 | 20, 20, 19 | 0.9, 0.6, 1.4 |  |
|  | Release | 300, 300, 300 | 4.4, 3.8, 4.4 | 56, 6.9, 8.3 | 86, 31, 34 | 20, 19, 19 | 47, 0.6, 0.9 |  |
|  | First | 300, 300, 300 | 2.5, 2.2, 2.5 | 43, 9.3, 46 | 123, 29, 121 | 19, 18, 18 | 0.8, 0.5, 0.7 |  |
| `-- V --value-bytes 4096 --rate 150000` | Now | 41.5, 44.3, 43.4 | 2007, 2007, 2007 | 2015, 2089, 2023 | 2827, 3937, 4362 | 121, 108, 107 | 33, 160, 114 | 394, 399, 368 |
|  | Release | 36.3, 37.0, 36.8 | 2007, 2007, 2007 | 2130, 2982, 3211 | 3551, 4575, 4937 | 133, 121, 126 | 467, 660, 647 | 401, 364, 387 |
|  | First | 44.0, 34.5, 33.3 | 2007, 2007, 2007 | 2007, 2212, 2310 | 2472, 4262, 3431 | 101, 110, 115 | 549, 578, 696 | 385, 416, 411 |
| `-- V --value-bytes 65536 --rate 10000` | Now | 4.1, 3.0, 3.1 | 2007, 2007, 2007 | 2007, 2015, 2032 | 3631, 5576, 5530 | 1140, 1435, 1366 | 96, 155, 73 | 21, 23, 23 |
|  | Release | 3.1, 2.3, 2.6 | 2007, 2007, 2007 | 2015, 2056, 2621 | 5039, 5460, 5844 | 1388, 1599, 1470 | 18, 313, 87 | 24, 27, 26 |
|  | First | 3.2, 2.1, 3.2 | 2007, 2007, 2007 | 2007, 2007, 2007 | 3976, 4214, 3821 | 1308, 1589, 1108 | 10, 180, 7.5 | 25, 30, 27 |
| `--nodes 300 --cache-mb 128 --server-cores 0-21 --client-cores 22-31 -- S --connections 10 --rate 500000 --duration 20s` | Now | 499, 499 | 5.9, 8.0 | 202, 43 | 580, 196 | 32, 23 | 189, 19 |  |
|  | Release | 500, 499 | 19, 16 | 65, 76 | 254, 231 | 33, 34 | 36, 53 |  |

With TLS at 100,000 a second, the median lookup took 2.5 ms in each run, and 3.3, 3.2 and 3.3 in the release. The proxies of both builds took 22 to 25 µs a request. Three `dd` with a final sync wrote 1,091, 763 and 810 MB/s each, so large values reached 16 to 26% of that.

| Thousands a second | Now | The release |
|---|---|---|
| gRPC lookups of one key, from `h2load -t2 -c6 -m100 -D 3` at each node | 321, 421, 305 | 182, 231, 185 |
| `measure-python --records 100000`, each build with its own package: puts; gets | 158, 173, 147; 190, 208, 210 | 52, 60, 49; 36, 41, 34 |
| `measure-bulk`: sorted; shuffled | 1,013, 1,144, 1,036; 669, 641, 645 | 432, 482, 446; 120, 145, 124 |
| Its restore; its floor | 1,516, 1,333, 1,508; 6,339, 4,317, 4,271 | 666, 705; 4,028, 4,494, 4,378 |

The release's bulk loads came last, and not in turn. Time ran out during its third restore, and before a third pair of runs on 300 nodes. The imports' targets were set from 300,000 and 80,000 a second, and against those figures both would be met.

**Five minutes,** once, with `measure -- P --rate 450000 --duration 300s`. None failed, the median was 3.2, the p99 14.3 and the longest stall 381. We had expected this rate to hold 10 ms, and were wrong. The p99 of each 10 s was
5.2, 4.8, 5.5, 5.2, 5.6, 5.8, 5.8, 5.7, 5.3, 5.8, 6.2, 7.0, 6.8, 14.0, 8.4, 8.7, 11.0, 9.3, 14.9, 30.6, 11.9, 47.4, 26.8, 12.5, 11.3, 12.0, 22.1, 10.5, 9.5 and 12.0.
So short runs flatter the tail. That goes for the one depot too, which [reached 213 ms](pipelined-tail.md#the-second-sitting) in a longer run of an earlier build.

## What to look into first

- **With TLS at 170,000 a second, the p99 is worse than the release's in all three pairs,** although the median is better. These runs include the first placement.
- **On 300 nodes the generator is late for both builds,** and the p99 follows its lateness. An [earlier generator](crowded-box.md) saw 14 ms. The cause may be in the client library, which the generator uses.
- A cluster without proxies does not catch up within 5 s of a zone's return.
- Whether 100 million records can be indexed is not known.

## The figures that these replaced

### On one machine

These figures are of `f1e1af3d`, on a 32-core AMD EPYC virtual machine that ran nothing else, with one disk, real syncs and default settings. It took turns with the release `53923e61`, and both were built with 16 codegen units.
`rightlink bench` had the cores that the three nodes did not. It offers an open-loop load of 30% inserts, 50% lookups and 20% scans of 20 rows
over 200 depots, and checks every answer. None was wrong. Each run had a fresh cluster, a preload of a million records, and 8 s of load
with no warm-up, so the tails include the first placement. *Pipelined* is `--clients 9000 --connections 14`. All three runs of each load are shown.

| The nodes' cores | Offered each second | Figure | Now | The release |
|---|---|---|---|---|
| 8 | 300,000, pipelined | p99, ms | 5.7, 4.6, 4.4 | 8.2, 6.9, 8.2 |
| 8 | 600,000, pipelined | Median, ms | 2.8, 2.5, 2.6 | 6.0, 5.5, 5.5 |
| | | p99, ms | 18, 9.9, 7.3 | 35, 44, 43 |
| 8 | 900,000, pipelined | p99, ms | 172, 60, 510 | 868, 1,802, and a run with 654,722 failures |
| 8 | 1,600,000, pipelined | Thousands served | 1,193, 1,117, 1,082 | 929, 932, 948 |
| 18 | 2,200,000, pipelined | Thousands served | 1,880, 1,752, 1,683 | 906, 968, 902 |
| 18 | 850,000 on one depot, pipelined | p99, ms | 457, 30, 9.5 | 14, 71, 34 |
| 8 | 100,000 from 9,000 scanners with TLS | p99, ms | 11, 40, 13 | 16, 182, 21 |
| 8 | 170,000 from those | p99, ms | 107, 293, 754 | 881, 354, 438 |
| 8 | gRPC lookups of one key from `h2load`, unchecked | Thousands served | 362, 377, 354 | 198, 209, 196 |

In one run each on 8 cores, `tools/measure/bulk` imported 1,016,000 sorted and 668,000 shuffled records a second. [Backups](../docs/operations.md#how-long-it-takes) has its own figures.

`tools/measure/load --stages` makes such a run and times each stage of its requests. `tools/measure/floors` measures the least that a computer allows.

These are of `7de6073a`, with three nodes on 8 cores of such a machine:

- **[The change feed](change-feed.md#what-it-costs),** in two runs at 500,000 operations a second. With 1,000 readers, a scan at the busiest depot reached its reader in 18 and 25 ms at p99, and every late upload within 0.4 s. The nodes worked 9% and 5% more, and the workload's median rose from about 3 ms to between 5 and 6.
- **[Counts and exports](counts-and-exports.md#what-it-costs),** in one run. Ten million records were counted in 0.28 s and written as CSV in 4.1 s.
- **[Lookup by parcel](parcel-index.md#what-it-costs),** in one run. Their index was built in 49 s, and a lookup from Python took 2.3 ms at the median.

### Three hundred nodes

300 nodes of `52797312` held 4 billion records with values of 16 bytes, on 100 virtual machines of four cores in three zones, with TLS. On 24 more, 9,000 scanners offered 500,000 operations a second through [proxies](../docs/operations.md#proxies).
A round trip took 2 to 3 ms, through a tunnel that uses the hosts' own cores, and the hypervisors withheld 10 to 25% of the processor time. **Each figure is of one run.** [The journal](peak-on-separate-machines.md) has all the runs.

| Load | Refused | Median; p99, ms | Longest stall, ms |
|---|---|---|---|
| Ten minutes, in which a host lost power and a zone was cut off | 0.21% | 7.3; 352 | 5,123 |
| 150 s with no fault, and eight requests in flight for each scanner | none | 7.3; 38 | 222 |

No request failed during the two faults, though that host was not the busiest. Nearly all refusals were of scanners whose own host was starved of processor time. No answer was wrong, and all that the first load wrote was read back.
Loading took 224 s and `check` 18 s.

These are of pipelined clients, with values of 100 bytes and one node on each such host:

| Hosts | Load | Result |
|---|---|---|
| 3 | The peak, with equal depots | 890,000 to 1,010,000 a second |
| 30 | The same | 5,300,000 a second |
| 48 | 2,500,000 a second of the standard workload, for 25 s | None, 1.0% and 1.5% failed in three runs, mostly at the busiest depot |

`tools/measure/fleet` runs the loads from one command, which is started on every host, and prints one report. It does not make hosts fail.

```sh
tools/measure/fleet --hosts a,b,c,... --generators 24 --me 0 up preload echo:500000 proxied:500000:600 direct:250000:600 check down
```
