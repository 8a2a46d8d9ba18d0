# Traffic that is less kind

Three nodes on 8 cores of a 32-core AMD EPYC virtual machine that ran nothing else. Each figure is one run on a fresh cluster, of 5 s after 200,000 records were loaded.
Times are in ms. "Early" is a build from the start of the [work on failures](failover.md), and "last" is `76adc04`. No answer was wrong, and unless a line says so,
no request failed and no leader changed. Most runs have their longest stall, of up to 130 ms, in their first moments, the standard one too.

## 100,000 a second from 9,000 unpipelined clients

| | Early: p99 | Stall | Last: median | p99 | Stall | CPU, µs | The generator's lag |
|---|---|---|---|---|---|---|---|
| Standard | 6.4 | 109 | 3.6 | 8.9 | 38 | 45 | 0.5 |
| 30% of inserts up to 6 hours late | 7.4 | 96 | 3.3 | 7.1 | 69 | 42 | 1.0 |
| A tenth of the clocks stuck, a tenth a year ahead, a tenth backward | 8.4 | 92 | 3.3 | 5.6 | 25 | 42 | 0.3 |
| 1% of scans read 2,000 rows | 6.8 | 117 | 3.2 | 5.8 | 42 | 42 | 0.4 |
| Random keys | 6.6 | 84 | 3.3 | 15.7 | 124 | 43 | 2.4 |
| Half of all operations on four keys a depot | 6.9 | 34 | 3.3 | 65 | 118 | 42 | 28 |
| All fire together every 200 ms | 94 | 113 | 45 | 99 | 132 | 25 | 51 |
| All reconnect every 2 s | 197 | 267 | 3.4 | 115 | 179 | 47 | 36 |
| The same, from 18 threads of the generator and not 6 | | | 3.5 | 84 | 114 | 52 | 0.4 |

The last run of hot keys is spoilt by the generator's own lag, and that of random keys by its first second. All this data fits the cache, so random keys read nothing from disk.

**A burst is a queue, not a cliff.** 20,000 requests arrive at once and are served in about 90 ms, at less CPU each than when they are spread.

**Reconnecting.** A client that lost all its connections dialed its leader, another replica and sometimes a third. If several close and none is left, it now dials only
the leader, at once. We first did so after any one closed. A test objected, rightly: when the leader has died, that dial is a waste of time. With only this change the stall was 280 ms
(141 from 18 threads), so it gained nothing that one run could show. It fell to 179 once requests [stopped waiting for dials](failover.md#a-kill-the-kernel-is-slow-to-tell)
while another connection is open, among other changes. All is back to normal in the following second.
On the busy development machine, at 60,000 a second, the early build stalled for 247 and 1,852 ms.

## One depot, 64 pipelined connections

| | Early, 300,000 a second: p99 | Stall | Last, 500,000: p99 | Stall |
|---|---|---|---|---|
| Standard | 6.8 | 16 | 9.2 | 15 |
| Every insert overwrites a recent key | 7.6 | 26 | 10.0 | 48 |
| Every operation on one of four keys | 5.6 | 14 | 14.1 | 26 |

Overwrites [had a p99 of 17 to 61 ms](results.md). That tail was gone before we looked for it, probably with the [gathered checkpoints](checkpoints.md).
Random keys over all depots, at 300,000 in the early build, had a p99 of 8.8 and a stall of 40.

## Large values, from 1,000 clients

No preload, and 8 s (6 for the second row). Every insert is written twice on each of three replicas, all on one disk, which is full at about 20,000 operations a second with 16 KB.

| | Offered | Served | p99 | Stall | Failed | Needless elections | MiB |
|---|---|---|---|---|---|---|---|
| 16,000 bytes, last | 10,000 | 10,000 | 18.7 | 63 | 0 | 0 | 652 |
| Early | 20,000 | 17,955 | 1,196 | 2,467 | 0 | 0 | 1,173 |
| Early | 80,000 | 20,531 | 5,472 | 6,001 | 367,294 | 75 | 1,857 |
| In between | 80,000 | 20,510 | 5,145 | 5,728 | 373,430 | 5 | 1,867 |
| Last | 80,000 | 22,011 | 6,029 | 6,880 | 349,032 | 4 | 1,892 |
| 65,536 bytes, last | 2,500 | 2,500 | 9.6 | 22 | 0 | 0 | 730 |

Offered four times what the disk can take, the cluster goes on serving all that it can. The errors that we sampled are requests that timed out in their own scanner's queue, or between
two pages. Memory then passes the cache of 1,024 MiB by far more than 256, which we have not looked into. On the development machine the early build served 14,043 with no needless
election, and 26,237 with 20.
