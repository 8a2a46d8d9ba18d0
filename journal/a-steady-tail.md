# What an aged store does to the tail

## The problem

Three nodes on 8 cores should hold a p99 of 10 ms in every 10 s of five minutes, at 600,000 requests a second. [They nearly do for a minute](what-holds-the-rate-down.md), and not once the data has outgrown the cache.
**The target is still missed, even at 500,000.** The purges are gone and upkeep reads a third as much, but no run here shows a better p99 for it.

All runs had a `--release` build, real syncs, 9,000 scanners and a million records to begin with. No answer was wrong. **Every figure is of one run.** Beside each, another process wrote and synced 4 KiB a hundred times a second, which we call *the disk's own* latency.

## Where the long turns come from

We sampled one node with `perf`, and kept the samples that fell within the turns which its log called long. The first run was of `e04f9ff2` on an idle EPYC, at 600,000 a second over 64 connections, with the debug log on.
The machines' threads were 86% busy in the first 30 s and over their limit from 40 s on, when they served 562,000. From then on nearly every turn was long, so that run only says what age costs.

| What age adds | How much |
|---|---|
| Cold reads, on the machine's thread | About 9% of it, nearly all waits for memory. Finding the page's place was 1.8 |
| The allocator, on that thread | About 1.5% more |
| The readers, the store and the layouts | From 0.2 cores to 1.4 |
| Page faults | From 400 a second to 6,000, with memory at the size at which the heap is purged |

The second run was below the limit: 170,000 a second on six cores of a busy Xeon, with `--cache-mb 128` and the first four changes below. A node had a turn of over 3 ms about twice a second, and most took under 6.
They were ticks in which several chores met: the balancer's heat map (a third or more, and about 0.9 ms for each group), the planner's search, weighing and the sealer's look. Checkpoints and eviction did not show.

## What changed

| Change | Why | What it gained by itself |
|---|---|---|
| **Blocks of 512 KiB or more have their own arena.** It is purged first, and the main one only if that is not enough | Leaves settled in the room that a segment had left, so the next segment took fresh memory, until the whole heap was purged for a quarter of a second | In 180 s at 500,000 a second, no purge of the main arena, and five of the other that took at most 2 ms |
| **A replica at work scrubs by its size,** for a pass in 18 hours and at least 80 KiB/s. A recount of a few changes costs eight times as much of its allowance | Every replica read as fast as one of 83 GB must. One late upload had a whole segment recounted | The nodes read 8 to 12 MB/s from the device, and had read 31 to 35 |
| **A cache with room admits one cold read in seven,** and not all | A node of the full size takes minutes to fill its cache, and read a whole leaf for each lookup meanwhile | Not measured. By arithmetic, a third of the bytes |
| **A reader finds an excerpt's page,** a turn's excerpts share one wake-up, the directory has 16 locks, and cold leaves are prefetched. A recount searches a segment and does not copy it | See the first table | On the Xeon, none of those functions then grew with age by more than 0.3% of the thread |
| **No new run is sealed while requests queue** on a member, unless memory is short | A run at 500,000 a second fell into a backlog of 5 s just as sealing began | Not measured by itself. A later run under heavy steal had no failure |
| **A large replica is weighed by a sample** | It was 0.9% of the thread, all in ticks | Not measured |

The price is that a small replica under load finds unread damage later. One of 1 GB takes 3.4 hours for a pass and not 13 minutes, which is still less than the largest always took. The second arena costs 16 MiB once a process has 128.

These two runs followed one another on an idle EPYC, at 500,000 a second over 14 connections. No request failed. **The host withheld 1.1 of the 8 cores from the new build between 60 and 150 s,** and half a core until 180, so their p99s cannot be compared.

| | p99 of each 10 s, ms | The disk's own p99 in each, ms |
|---|---|---|
| `e04f9ff2` | 71, 49, 9.9, 11, 14, 17, 31, 33, 17, 40, 104, 40, 20, 30, 36, 25, 45, 48, 55, 52, 30 | 1 or 2, and 15, 12, 3 and 3 at the end |
| New | 7.3, 7.2, 6.7, 157, 12, 15, 74, 53, 76, 67, 62, 60, 124, 241, 179, 61, 73, 73, 46, 38, 24 | 1 or 2 for a minute, and then 2 to 10 |

| The last 30 s, when nothing was withheld | Machines' threads: running; waiting, cores | Readers, store and layouts | Page faults a second | Segments sealed in the run | Peak, MiB (bound: 1,280) |
|---|---|---|---|---|---|
| `e04f9ff2` | 2.76; 0.17 | 1.10 | 5,406 | 1,382 | 1,253 |
| New | 2.45; 0.41 | 0.94 | 1,299 | 917 | 1,243 |

## What was not kept

We changed the threads' policies from outside every 2 s within one run, so that all had the same host and the same age. Each cell has the median request and the median of the seconds' p99, in ms.

| | Xeon, 400,000/s, 64 connections | EPYC, 450,000/s, 64 | EPYC, 600,000/s, 14: first half | Second half |
|---|---|---|---|---|
| As it is | 3.9; 12.7 | 3.7; 9.8 | 3.5; 8.3 | 3.6; 10.8 |
| Short slices for the log and the readers, and a low priority for the store and the layouts | 4.2; 14.1 | 3.9; 9.6 | 3.5; 9.3 | 4.2; 9.9 |
| **Each machine's thread alone on a core,** and all others on the other five | 2.3; 7.0 | 2.9; 8.0 | 2.0; 5.7 | 2.6; 6.6 |
| The same, but only its own process avoids that core | | 3.1; 8.0 | 2.4; 7.4 | 2.7; 7.4 |

Priorities gain nothing. **Pinning takes a fifth to two fifths off the tail of pipelined clients,** since threads are woken on their waker's core while others idle.
So we [built it](patches/pinned-beside-io-threads.patch), for any shard that is three quarters busy. But 130,000 requests a second from scanners with TLS then had a p99 of 3.6 s and not 37 ms, with 25,585 dials against 1,828. The peak fell from 866,000 to 718,000.
The host withheld 0.4 cores in three of those four runs, and 0.05 in the good one with scanners. [An earlier trial](following-the-bottleneck.md) also ruined a crowd, so we believe it.

**A wrong guess.** The threads named `log` waited for a core for 3 s in each second, and we took that for the disk's log. Most of it was the thread that writes the debug log, which yields. Without that log it is 0.5 s.

## What stands in the way

| Obstacle | The measurement | The next step |
|---|---|---|
| **The machines' threads are nearly full,** so any delay takes many times as long to work off | They run or wait for a core for 95% of the time at 500,000 a second, while two cores idle | Followers now apply their entries on a second thread, which none of these runs had. Repeat them |
| **The kernel's choice of cores** | The table above | Pin only a node that has no crowd and no backlog, and measure a failover with it |
| **Sealing and cold reads take a core** of the eight | The last 30 s above, which missed with nothing withheld | [Seal by joining pages](cold-reads.md#what-else-grows-with-age) |
| **The host** | Whenever it withheld a third of a core or more for 30 s, those spans missed by far, and the disk's own p99 was 3 to 7 ms | A computer whose cores are not shared |

Nothing was changed in how pages are written. With nothing withheld, the disk's own p99 stayed at 1 or 2 ms for 170 s under the old build, and then reached 15 while it wrote 290 MB/s. Sealing was at its height then, and we did not trace it.
