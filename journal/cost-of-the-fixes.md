# What the fixes since `ddb46317` cost

## Up to `e3f58cd4`

We timed `ddb46317` and `e3f58cd4` alternately with `tools/measure/load`, for 10 s a load, with three nodes on eight cores of an idle 32-core computer. Each used its own generator. The third run of the later commit could not start, since a port was taken. Times are in ms.

| Load | Figure | `ddb46317` | `e3f58cd4` |
|---|---|---|---|
| The pipelined peak | Thousands a second | 997, 1,064, 1,031 | 1,085, 1,118 |
| 500,000 a second, pipelined | Median insert | 2.43, 2.77, 2.58 | 3.46, 3.30 |
| | p99 | 5.5, 12.7, 6.5 | 15.7, 18.8 |
| | MB written by a node | 518, 511, 505 | 842, 865 |
| 100,000 a second from TLS scanners | Median insert | 3.49, 3.60, 3.68 | 3.95, 3.90 |
| | p99 | 14.8, 7.9, 15.1 | 9.0, 45.6 |
| | MB written by a node | 149, 153, 152 | 490, 481 |
| One client, 300 inserts a second | Median insert | 0.96, 0.95, 1.01 | 1.26, 1.29 |
| | MB written by a node | 18, 18, 18 | 89, 90 |

The likely cause is the watermark's sync before each confirmation, which fixed bug 315. We did not measure that alone.

## Up to `5cb3a07e`

We timed `ddb46317` and `5cb3a07e` in the same way, three times each with no warm-up, on an idle 32-core AMD EPYC virtual machine. Both were built with 16 codegen units, and without LTO or debug information. Every load of every run had ports of its own, below the ephemeral range, and all six runs ended.

```sh
tools/measure/load -- --clients 9000 --preload 1000000 --connections 14 --rate 1600000 --duration 10s
tools/measure/load -- --clients 9000 --preload 1000000 --connections 14 --rate 500000 --duration 10s
tools/measure/load --secure -- --clients 9000 --preload 1000000 --rate 100000 --duration 10s
tools/measure/load -- --clients 1 --rate 300 --mix 100/0/0 --duration 10s
tools/measure/bulk --records 3000000
```

No answer or record was wrong. Requests failed only at the peak, where more is offered than can be served. The runs are in order, and a p99 is that of the slowest kind of operation.

| Load | Figure | `ddb46317` | `5cb3a07e` |
|---|---|---|---|
| The pipelined peak | Thousands a second | 991, 961, 1,050 | 1,008, 966, 954 |
| | Thousands shed, of 16,000 | 6,058, 5,831, 5,454 | 5,859, 6,281, 6,081 |
| | Requests that expired unsent | 4, 3,348, 0 | 4, 55, 0 |
| | Requests with no answer in 5 s | 0, 0, 0 | 1, 0, 328 |
| | Nodes' processor time for an operation, µs | 5.9, 5.2, 4.9 | 5.1, 5.3, 5.3 |
| | MB written by a node | 1,180, 1,436, 1,369 | 1,335, 1,131, 1,240 |
| 500,000 a second, pipelined | Median insert | 2.70, 2.59, 2.81 | 3.55, 3.26, 4.19 |
| | Median lookup | 1.85, 1.81, 1.93 | 1.99, 1.84, 2.24 |
| | p99 | 16.3, 6.2, 6.8 | 26.9, 40.4, 9.9 |
| | The generator's own lateness, p99 | 0.9, 1.1, 0.6 | 11.6, 32.8, 1.0 |
| | Longest stall | 73, 26, 48 | 71, 88, 51 |
| | Processor time, µs | 11.6, 11.4, 11.8 | 11.4, 11.2, 11.7 |
| | MB written by a node | 504, 514, 521 | 871, 898, 795 |
| 100,000 a second from TLS scanners | Median insert | 3.65, 3.57, 3.89 | 3.57, 4.08, 4.58 |
| | Median lookup | 2.69, 2.62, 2.78 | 1.88, 2.33, 2.65 |
| | p99 | 11.7, 25.2, 12.2 | 32.1, 21.4, 42.0 |
| | The generator's own lateness, p99 | 0.4, 0.4, 0.4 | 0.4, 0.4, 0.4 |
| | Longest stall | 60, 69, 42 | 152, 74, 160 |
| | Processor time, µs | 48.4, 49.7, 51.5 | 58.0, 53.1, 50.2 |
| | MB written by a node | 150, 152, 148 | 469, 481, 458 |
| One client, 300 inserts a second | Median insert | 1.11, 0.94, 1.17 | 1.38, 1.22, 1.46 |
| | p99 | 3.1, 2.6, 3.3 | 4.2, 3.4, 4.1 |
| | MB written by a node | 18, 17, 18 | 89, 90, 90 |
| Sorted import | Thousands of records a second | 973, 957, 1,043 | 939, 946, 793 |
| Shuffled import | The same | 636, 657, 644 | 603, 701, 570 |
| Restore | The same | 1,333, 1,388, 1,374 | 1,265, 1,396, 1,314 |
| The disk's floor for those three | The same | 6,677, 7,252, 6,941 | 7,151, 5,726, 6,992 |

By the medians of the three runs:

- **The peak did not move** by more than the runs differ.
- **An insert takes longer:** 0.27 ms or 24% for an idle client, and 0.85 ms or 31% at 500,000 a second. Below the peak a node writes 1.7 to 5 times as many bytes. Both are about as at `e3f58cd4`.
- **The tails are longer.** With TLS the p99 went from 12 to 32 ms, though the ranges overlap. At 500,000 a second it went from 7 to 27 ms. In the two worst runs there the generator was itself late, so the cause may lie in the client or the computer as well as in the nodes. We did not look for it.
- **Bulk loads are 3 to 6% slower.** Only the sorted import, whose window now starts small, was slower in every run, once by 24%. We did not measure the window alone.
- **Under overload, a few requests had no answer in time,** in two runs of three. `ddb46317` had none such. We do not know the cause.

The manual had a p99 of 6 to 7 ms with TLS, from `698f49ec` with LTO in runs of 6 s. `ddb46317` did not reach that here either, so not all of that difference is the cost of these fixes.

## Up to `d85b7810`

We timed `ddb46317` and `d85b7810` alternately, three times each, with the build settings, the kind of computer and the four `tools/measure/load` commands of the previous section. We did not time bulk loads again. Each commit used its own generator, and the later one counts an answer that comes after its timeout as a failure (bug 465).

All six runs ended, and no answer was wrong. Requests failed only at the peak.

| Load | Figure | `ddb46317` | `d85b7810` |
|---|---|---|---|
| The pipelined peak | Thousands a second | 920, 978, 831 | 857, 792, 821 |
| | Thousands shed, of 16,000 | 6,762, 6,158, 7,640 | 7,390, 8,043, 7,738 |
| | Requests that expired unsent | 0, 6, 130 | 79, 0, 1 |
| | Requests with no answer in 5 s | 0, 0, 0 | 0, 0, 0 |
| | Nodes' processor time for an operation, µs | 6.3, 5.3, 5.9 | 5.9, 6.2, 6.1 |
| | MB written by a node | 1,026, 1,106, 802 | 936, 801, 871 |
| 500,000 a second, pipelined | Median insert | 3.58, 3.74, 4.13 | 4.61, 4.89, 6.08 |
| | Median lookup | 2.58, 2.69, 2.99 | 2.80, 2.98, 3.69 |
| | p99 | 8.6, 31.1, 43.5 | 109.6, 28.2, 112.1 |
| | The generator's own lateness, p99 | 1.1, 1.6, 0.6 | 100.4, 5.7, 2.2 |
| | Longest stall | 42, 103, 135 | 177, 63, 914 |
| | Processor time, µs | 11.7, 11.7, 11.6 | 11.4, 11.3, 11.8 |
| | MB written by a node | 508, 502, 489 | 844, 808, 736 |
| 100,000 a second from TLS scanners | Median insert | 4.22, 3.92, 4.38 | 4.93, 5.21, 5.63 |
| | Median lookup | 3.02, 2.75, 3.15 | 2.93, 3.07, 3.28 |
| | p99 | 39.2, 96.3, 30.0 | 145.4, 82.9, 56.8 |
| | The generator's own lateness, p99 | 0.4, 0.4, 0.4 | 0.4, 0.4, 0.5 |
| | Longest stall | 104, 298, 81 | 314, 161, 132 |
| | Processor time, µs | 56.0, 61.4, 57.9 | 54.9, 57.6, 58.8 |
| | MB written by a node | 147, 149, 145 | 434, 418, 385 |
| One client, 300 inserts a second | Median insert | 1.30, 1.18, 1.36 | 1.42, 1.85, 2.06 |
| | p99 | 3.3, 3.4, 3.7 | 4.5, 5.9, 6.0 |
| | MB written by a node | 18, 18, 18 | 90, 90, 90 |

`ddb46317` was itself slower than in the previous section: its peak fell from 991 to 920 thousand, and its p99 with TLS rose from 12 to 39 ms. So only the columns of one table show what the fixes cost. By the medians of the three runs:

- **The peak is 11% lower,** though the ranges overlap. It was lower in each pair of runs, which it was not at `5cb3a07e`.
- **An insert takes longer in every run:** by 0.55 ms or 42% for an idle client, 1.15 ms or 31% at 500,000 a second, and 0.99 ms or 23% with TLS. At `5cb3a07e` these were 24%, 31% and 12%.
- **The tails are longer,** though the ranges overlap under load. With TLS the p99 went from 39 to 83 ms, and at 500,000 a second from 31 to 110 ms. The generator was itself late in one of the two worst runs there. It was not late in the other, which had a stall of 914 ms. We did not look for the cause.
- **Under load, the processor time for an operation is about the same.** Below the peak a node writes 1.6 to 5 times as many bytes, about as at `5cb3a07e`.
