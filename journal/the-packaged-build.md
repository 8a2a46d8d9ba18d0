# The packaged build, beside the last release

**The problem.** The manual's figures for three nodes were older than many fixes, and the later work on speed had been timed only with the release profile. So we measured `1efb3e4e` as `tools/package` builds it, beside `d796e2ab`.

**The peak is about a fifth higher, and misses its target of 1,350,000 a second. At 600,000 a second, the p99 was within 10 ms in only 7 of 90 spans of ten seconds.** No answer was wrong in any run.

## Method

The computer was a fresh 32-core AMD EPYC virtual machine with Linux 6.18. Three nodes shared 8 cores, with default settings and real syncs. The builds took turns, the old one first, and every run had a new cluster. The new program generated the load for both.

Each program was built by its own script, `tools/release/build-guided` or `tools/build-guided`, with the profile `dist` and without line tables. The two builds ran side by side, and took 761 and 695 s.
The old script was also given `-Cllvm-args=-disable-chr`, without which [such a build has hung](fewer-moves.md#the-first-whole-run-of-toolspackage). The packages of `d796e2ab` were not guided, so we compare with a better build than its users have.

`P` stands for `--clients 9000 --connections 14 --preload 1000000`.

| Figure | Command |
|---|---|
| The peak | `tools/measure/load -- P --rate 1800000 --duration 5s --timeline`, of which the last 3 s count |
| Scanners | `tools/measure/load --secure --client-cores 8-30 -- --clients 9000 --preload 1000000 --rate 140000 --duration 10s` |
| An idle client | `tools/measure/load -- --clients 1 --rate 300 --mix 100/0/0 --duration 3s` |
| A held rate | `tools/measure/load -- P --rate 600000 --duration 300s`, and `60s` for the old program |
| The disk | 400 writes of 4 KiB over a file opened with `O_DSYNC`, before and after those four |

## Results

Commas separate the three rounds. Times are in ms, and processor time is the nodes' for one operation. Stolen cores are a run's mean, of the nodes' eight.

| Load | Figure | `1efb3e4e` | `d796e2ab` |
|---|---|---|---|
| The peak | Thousands a second | 1,266, 1,147, 1,201 | 997, 831, 1,038 |
| | Over the whole run | 1,272, 1,125, 1,082 | 888, 782, 926 |
| | Millions that failed, of 9; over 92% were shed | 1.09, 2.58, 2.33 | 3.96, 4.56, 3.71 |
| | Processor time, µs | 4.97, 5.59, 5.76 | 5.82, 6.26, 5.27 |
| | The largest node, MiB | 796, 705, 730 | 604, 555, 604 |
| | Stolen cores | 0.03, 0.10, 0.02 | 0.21, 0.11, 0.00 |
| Scanners, of which none failed | Median | 7.3, 6.1, 3.9 | 6.1, 7.4, 4.3 |
| | p99 | 17.7, 17.8, 7.5 | 110, 80, 26.5 |
| | Of the first 2 s | 20.1, 29.1, 9.5 | 153, 63, 38 |
| | After them | 16.9, 16.5, 6.6 | 14.8, 84.5, 7.6 |
| | Processor time, µs | 40.0, 40.2, 39.6 | 43.3, 43.0, 40.5 |
| | Stolen cores | 0.58, 0.40, 0.00 | 0.30, 0.32, 0.02 |
| An idle client, with no failure and nothing stolen | Median insert | 1.22, 0.94, 1.27 | 1.28, 1.01, 0.92 |
| | p99 | 4.0, 3.8, 3.9 | 4.8, 3.0, 3.0 |
| | Processor time, µs | 1,222, 978, 1,256 | 1,267, 1,011, 933 |
| 600,000/s, for 300 s and for 60 s | Median | 7.7, 8.5, 6.8 | 5.3, 5.6, 4.2 |
| | p99 | 827, 180, 498 | 17.7, 22.0, 11.5 |
| | Requests that failed | **2,237** as overloaded, 0, 0 | 0, 0, 0 |
| | Processor time, µs | 10.9, 10.6, 10.9 | 9.5, 10.0, 10.2 |
| | The largest node, MiB | 1,259, 1,262, 1,263 | 1,222, 1,220, 1,202 |
| | Stolen cores | 0.03, 0.05, 0.01 | 0.12, 0.04, 0.01 |
| The disk before | Median | 0.15, 0.15, 0.19 | 0.14, 0.23, 0.13 |
| | p99 | 0.22, 0.27, 0.35 | 0.29, 0.39, 0.26 |
| The disk after | Median | 0.19, 0.17, 0.21 | 0.15, 0.17, 0.21 |
| | p99 | 0.39, 0.31, 0.35 | 0.23, 0.31, 0.34 |

This is the p99 of each 10 s at 600,000 a second. The generator's own lag had a p99 under 1 ms.

| Program | Minute | First round | Second | Third |
|---|---|---|---|---|
| `d796e2ab` | 1 | 17.9, 21.5, 14.4, 13.3, 17.0, 16.5 | 13.7, 13.4, 14.7, 22.1, 26.2, 26.8 | 15.8, 10.2, 10.6, 10.0, 9.7, 11.7 |
| `1efb3e4e` | 1 | 18.0, 13.1, 11.5, 11.3, 11.4, 12.8 | 12.5, 13.2, 18.9, 20.1, 15.9, 18.6 | 8.1, 8.6, 9.3, 9.6, 10.8, 7.4 |
| | 2 | 12.4, 12.3, 14.8, 15.9, 15.4, 21.9 | 16.9, 26.2, 18.6, 16.2, 21.2, 24.7 | 7.9, 21.1, 9.5, 18.4, 38.7, 55.0 |
| | 3 | 33, 66, 25, 88, 168, 31 | 25, 33, 98, 25, 20, 19 | 32, 16, 16, 18, 151, 24 |
| | 4 | 44, 1,597, 176, 50, 88, 1,933 | 129, 32, 180, 129, 545, 75 | 29, 1,384, 150, 41, 121, 746 |
| | 5 | 438, 65, 39, 57, 39, 146 | 84, 81, 92, 100, 401, 365 | 32, 54, 159, 541, 25, 35 |

## What they show

- **The peak has risen.** Every run of the new program beat every run of the old, and the medians differ by 20%. The scanners' first 2 s are also better in every run. The idle client's runs overlap.
- **Figures of different sittings cannot be compared.** On [another such computer](one-commit-measured.md), `504552f6` peaked at 1,159,000 to 1,246,000 and had a p99 of 7.8 to 10.1 ms at 700,000 a second. Its scanners had 5.8, 5.8 and 6.2 ms after the first 2 s, and 6.5, 8.7 and 41 in them. Its idle client's median was 0.90, 1.00 and 0.97 ms, against 1.39, 1.27 and 1.22 for `49cb1986`. Neither program ran here, so we cannot tell a slower host from slower code.
- **The old program was not held for five minutes,** so we do not know whether the late tail is better or worse than it was.

Later commits changed the overload windows and the clients, and have not been timed.

## What stands in the way

**The tail grows with the store's age, and the worst spans come in the fourth minute.** The first and third rounds both passed a second between 190 and 200 s, and rose again between 230 and 240 s. Almost nothing was stolen in the third, which points to the nodes' own work or to the disk under it.
We did not trace it, nor time the disk during the load. [Sealing](a-steady-tail.md#what-stands-in-the-way) is the first suspect.

## Is the late tail a regression?

Another sitting ran 600,000 a second for 250 s with the release profile, twice for each program in turn, under the generator of `e04f9ff2`. No request failed, and at most 0.06 cores were stolen.

| | The p99, ms | The worst p99 of 10 s |
|---|---|---|
| `e04f9ff2`, before the work on speed | 177, 116 | 492, 279 |
| `492ea83e`, after it | 32, 47 | 61, 90 |

So that work shortened the tail. We do not know why the guided build's runs above were far worse. They had another host, another generator and 50 s more.
