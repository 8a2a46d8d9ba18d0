# What makes the pipelined tail

## The problem

Three nodes on 8 cores should hold a p99 of 10 ms at 900,000 operations a second, in every 10 s of five minutes. They had 60 to 510 ms, and at 600,000 the p99 rose from 12 to 35 ms over 100 s.
One depot at 850,000 on 18 cores had 457, 30 and 9.5 ms. We suspected the scheduler, checkpoints and sealing. **None of those is the main cause, and the target is still missed.**

| Cause | How it showed | Outcome |
|---|---|---|
| **The generator** dealt 14 clients to 12 threads at 900,000, and to 11 at 850,000. At 8 µs an operation, a thread with two clients is full | It was up to 1.2 s late while the requests that it had sent took under 10 ms | Mended. Earlier tails of 14 clients between 750,000 and 1,040,000 a second are partly the generator's |
| **One protocol thread a node** serves 1,080,000 a second at most, so 900,000 leaves no time to catch up after any delay | A settled p99 of 13 to 27 ms, against 6 with two shards | The default is now rounded up, which gives these nodes two |
| **Old keys leave the cache.** A tenth of the reads ask for a key of any age | The p99 follows the readers' CPU, from the 45th second on | Open |
| **The first placement.** A preload of a million is too small to be scattered, and leaves half the load's requests in one group | The first two seconds | Open |

## The first sitting

A quiet 32-core EPYC, with a build of 16 codegen units from just after `e06e3247`, and the generator not yet mended. Each row is **one run** on a new cluster with a million records. No answer was wrong.
The p99 of a second is the groups' mean, weighted by their requests. It counts from when a request was sent, so it leaves out the generator's delay, which a whole run's includes.
*Pinned* gave each protocol thread a core that all other threads avoided, from outside. *Caches* is `tcache_ncached_max:8-384:1024|2048-4096:128,slab_sizes:64-4096:8,tcache_max:65536` for `jemalloc`.
*Beats* is 0.6 ms between syncs, 0.4 ms between turns and 1,024 requests a turn. [The patch](patches/tail-study.patch) has those switches and the script.

| 900,000/s on 8 cores, 8 s | p99 of each second, ms | Of the run | The generator's lateness |
|---|---|---|---|
| One shard | 233, 271, 59, 21, 13, 15, 27, 19 | 791 | 11 |
| Pinned | 235, 107, 90, 32, 31, 15, 11, 15 | 1,196 | 37 |
| Pinned, one I/O thread | 114, 30, 8, 8, 10, 10, 22, 19 | 100 | 2.6 |
| Pinned, caches | 47, 29, 39, 19, 10, 9, 9, 11 | 778 | 3.4 |
| Pinned, caches, beats | 167, 66, 7, 10, 9, 8, 8, 8 | 149 | 2.6 |
| **Two shards** | 81, 24, **6, 6, 6, 7, 6, 6** | 188 | 140 |
| Two, pinned, caches | 87, 65, 11, 5, 5, 5, 5, 5 | 126 | 5.3 |
| Two, pinned, caches, beats | 102, 23, 8, 10, 10, 9, 9, 7 | 1,221 | 1,212 |

| Thousands served in the last 3 s of 6 | As built | Pinned, caches |
|---|---|---|
| 8 cores, one shard | 1,076 | 1,087 |
| 8 cores, two shards | 1,324 | 1,325 |
| 18 cores, three shards. The generator used 12.8 of its 14 cores, and was 2.6 s late | 1,714 | 1,739 |
| One depot, 850,000 offered, 18 cores. Only pinned | 778, and the generator 350 ms late | 850, with 6 to 8 ms from the third second |

- **Pinning is not built.** Unpinned protocol threads on 8 cores waited for one for 1 to 3% of the time, so there is little to win. The one depot may be an exception, but that run's generator was late.
- **The allocator's caches** did not raise the peak, and the beats helped one shard and harmed two. Neither is kept.

### The rise over time

This is 750,000 a second on one pinned shard, with the debug log. The last span was being profiled.

| Seconds | 0–15 | –30 | –45 | –60 | –75 | –90 |
|---|---|---|---|---|---|---|
| Cores in the threads that read pages | 0 | 0 | 0.04 | 0.14 | 0.40 | 0.61 |
| Cores in the stores' threads | 0.18 | 0.38 | 0.45 | 0.47 | 0.53 | 0.54 |

The p99 of each 10 s was 32, 25, 9.0, 11, 15, 22, 39, 45 and 119 ms. A node's cache holds about half a minute of this load. After that, ever more old reads each fetch a leaf of 32 KiB, and a page for its late uploads, and push another leaf out.
Next to none was sealed into segments, whose parts have 8 KiB. By arithmetic, that is because late uploads keep more than a quarter of every run warm.

In a profile with a small cache, on a busy machine, asking for pages and evicting leaves took 6% of a protocol thread. **The search for runs to seal took 4% more.** It looked at 2,048 cold leaves in one poll of each tick, and now looks at 256 unless memory is short.
That was not timed by itself. One checkpoint in that profile took 7 ms.

By arithmetic, the fifth minute at 900,000 has 45,000 cold reads a second, and needs about 8.4 cores. So the target needs a cheaper cold read, and no change of scheduling will meet it.
We would try one request to the disk for all of a leaf's pages, which returns only the rows that were asked for, and cache the leaf only when it is read again. That was not built.
