# What makes the pipelined tail

## The problem

Three nodes on 8 cores should hold a p99 of 10 ms at 900,000 operations a second, in every 10 s of five minutes. They had 60 to 510 ms, and at 600,000 the p99 rose from 12 to 35 ms over 100 s.
One depot at 850,000 on 18 cores had 457, 30 and 9.5 ms. We suspected the scheduler, checkpoints and sealing. **None of those is the main cause, and the target is still missed.**

| Cause | How it showed | Outcome |
|---|---|---|
| **The generator** dealt 14 clients to 12 threads at 900,000, and to 11 at 850,000. At 8 µs an operation, a thread with two clients is full | It was up to 1.2 s late while the requests that it had sent took under 10 ms | Mended. Earlier tails of 14 clients between 750,000 and 1,040,000 a second are partly the generator's |
| **One protocol thread a node** serves 1,080,000 a second at most, so 900,000 leaves no time to catch up after any delay | A settled p99 of 13 to 27 ms, against 6 with two shards | `--shards 2` helps, but is not the default, for the reason at the end |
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

## The second sitting

This is `482eb765` or just after, with the mended generator, default settings and a planner that relieves a swamped leader sooner. Each figure is again **one run,** and no answer was wrong.
The generator's agenda, marks and keys had been made cheaper, but it still takes 8 µs an operation at 900,000.

| Thousands served: all 6 s; the last 3 | `53923e61`, offered 1,100,000 | Now, offered 1,600,000 and 2,200,000 | Times |
|---|---|---|---|
| 8 cores, two shards | 792; 883 | 1,298; 1,355 | 1.64; 1.53 |
| 18 cores, three shards. The generator was still full | 763; 748 | 1,781; 1,939 | 2.33; 2.59 |

The old build has served 900,000 and more in other sittings, and against that neither would meet its target of 1.6 or 2.2.

| Load | p99 of each 10 s, ms |
|---|---|
| 900,000/s on 8 cores. The generator was 0.9 ms late | 146, 11.7, 12.4 |
| 650,000/s with two shards, a cache of 200 MB and a scattered preload of 4 million, so that old reads are cold | 12.4, 8.9 |
| One depot, 850,000/s on 18 cores, for 14 s | 17, 213 |

The one depot had 5 to 7 ms for six seconds, and then pages began to be read. Its shard has only a third of its node's cache, which is probably why. Shards should share the cache by need.
Inserts of 4 and 64 KiB stored 241 and 269 MB/s, which is 35 and 38% of a direct `dd`'s 698. Nothing was changed for them, and their profile on a busy machine was flat.

**The second shard is paid for by scanners that connect directly.** Six threads then do what eight cores did. These runs took 6 s, with no warm-up.

| 9,000 scanners on 8 cores: medians; p99, ms | One shard | Two |
|---|---|---|
| 100,000/s | 1.5, 2.1; 6.0 | 2.0, 2.8; 193, with the generator 161 ms late |
| 130,000/s with TLS | 2.6, 3.5; 23 | 2.5, 3.6; 76 |
| 170,000/s with TLS | 3.2, 4.4; 115 | 8.8, 7.0; **1,475** |

None failed. We first chose two, by rounding the default up (`482eb765`), since neither number meets the target with TLS, and two serve a quarter more at the pipelined peak and halve that load's settled tail.
We then went back to one. With two, 170,000 a second from scanners is worse than in the release, and in [another sitting](tls-scanners.md) requests failed. Scanners are the real traffic, so the peak may not be bought with them. An I/O thread for each shard that has a crowd might give both, and was not tried.
