# The baseline

The baseline is commit `cf68eff`, tag `baseline`: the first whole store, before any tuning. We hoped for 100,000 operations a second
from it. It serves 150,000 from unpipelined clients and 500,000 from pipelined ones, but neither with a p99 of 10 ms.
At 300,000 pipelined its p99 is 7 ms, the same as after tuning ([results.md](results.md), third sitting).

The final version's turns with it are in [the sixth and seventh sittings](results.md#seventh-sitting-the-final-version-5e4f83f).

## Conditions

A 32-core AMD EPYC virtual machine that ran nothing else. Three nodes share cores 0 to 7 and one disk, with real syncs and default
settings. The generator has the other 24 cores, and is that of `87715b9` for both programs. The standard workload with 9,000 scanners,
open loop, every answer checked. Each run has a fresh cluster, 2 s of warm-up at its own rate, and 5 s of measurement.
The programs took turns, three times over, and each round ended with the echo.

```sh
tools/measure/load --program OLD --generator NEW -- --clients 9000 --rate 150000 --duration 5s    # this has no warm-up
tools/measure/load --program OLD --generator NEW -- --clients 9000 --connections 12 --rate 500000 --duration 5s
```

## All runs

Times are in ms, and percentiles are those of the slowest kind of operation. Each run served what was offered, with no error and no
wrong answer. The warm-ups are what a new cluster does while every key is still in one group.

| 150,000/s, not pipelined | Baseline | `87715b9` | Bare echo, 8 threads, 4 s |
|---|---|---|---|
| Median | 2.4, 3.0, 2.2 | 3.8, 4.0, 3.6 | 0.5, 0.5, 0.5 |
| p99 | 49, 77, 43 | 27, 10.6, 10.4 | 1.0, 0.9, 0.9 |
| p99.9 | 73, 159, 85 | 63, 42, 32 | 2, 3, 1 |
| Longest stall | 119, 213, 135 | 88, 71, 47 | 7, 7, 2 |
| Server CPU, µs an operation | 38.5, 38.9, 37.8 | 34.3, 35.4, 32.5 | 19.4, 18.1, 17.2 |
| Largest node, MiB | 140, 160, 144 | 347, 349, 339 | |
| Generator's lag, p99 | 0.5, 2.8, 4.5 | 5.6, 0.7, 0.8 | 0.4, 0.3, 0.3 |
| Warm-up p99 | 342, 112, 82 | 266, 614, 367 | |

| 500,000/s, 12 pipelined clients | Baseline | `87715b9` |
|---|---|---|
| Median | 5.9, 5.1, 4.7 | 4.7, 4.3, 4.2 |
| p99 | 38, 19, 22 | 10.7, 9.3, 9.5 |
| p99.9 | 55, 26, 30 | 15, 13, 14 |
| Longest stall | 137, 66, 95 | 20, 18, 21 |
| Server CPU, µs an operation | 10.5, 10.7, 10.7 | 9.7, 9.2, 9.3 |
| Largest node, MiB | 339, 297, 307 | 509, 503, 517 |
| Generator's lag, p99 | 2.6, 0.5, 0.7 | 0.4, 0.4, 0.4 |
| Warm-up p99 | 5,014, 426, 5,014 | 33, 23, 34 |
| Warm-up's failed requests | 15,976, 5,840, 14,607 | 0, 0, 0 |

At these rates, tuning bought the tail more than the mean: p99 fell by a factor of two to four, and CPU by about an eighth. It cost about 200 MiB a
node. For unpipelined clients it also cost over 1 ms at the median, and a worse first two seconds. [results.md](results.md) has the other runs.
