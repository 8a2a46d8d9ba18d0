# Why a node took twice its cache

**The problem.** After ten minutes a node with a 1 GiB cache held 2 GiB. The target is the cache and 256 MiB.

**Our guess was wrong.** We blamed the room that the last part of each split is given. That was real, and leaves are now packed again when they are saved. But the cache
counts that room, so it cost hits and not memory. A counting allocator showed what did: with 256 MiB of cache, 300 MiB were in use and 565 were resident.

Leaves are made on the machine's thread or on a reader's, and dropped in no order. `mimalloc` keeps blocks of their size about sixteen to a slab, by size and by
thread, and a slab can serve another size or thread only once it is empty.

| 256 MiB of cache, 400,000 to 500,000 operations a second, 40 to 52 s | Peak, MiB |
|---|---|
| `mimalloc`, with memory touched ahead | 584 |
| `mimalloc`, without | 587 |
| Blocks above 10 KB from the C library's heap, nothing touched ahead | 416 |
| Blocks of 12 to 48 KB from that heap, both touched ahead all the time | 585 |
| **The same, but `mimalloc` touched only at the start** | 550 |

These are single runs on a busy box, and the last had a 330 ms queue at its start, which is in its peak.

**Chosen:** the last. We take touching ahead, with its huge pages, to be most of what separates it from the third line. We kept that because, on these virtual machines, the first touch of a huge page stops a thread
for 7 ms, and p99 comes first. With the default cache, a node is now 496 MiB over it after ten minutes, which still misses the target ([results.md](results.md)).

## The second attempt: one heap, and a cache that gives way

With 256 MiB of cache at 200,000 operations a second, the C library's heap stayed between 280 and 330 MiB. The rest, nearly all `mimalloc`'s, grew from 146 to 266 in 150 s, and to
470 in a run that was overloaded. Some of that must grow, since every leaf has an entry whether it is cached or not. So no fixed allowance can hold, and the cache has to
give way. But with two heaps that frees nothing: the room that a leaf leaves in one is of no use to the other.

So `jemalloc` now serves everything from one heap. Ten times a second a thread measures what is in use, and the cache gives up whatever is beyond its size and 200 MiB,
down to a quarter of itself. If that is not enough and 64 MiB of pages are waiting for the disk, the machine takes on no more writes. The two heaps are last in `bc81936`.

| Peak above the cache, MiB. Single runs on a crowded box, files in memory | Before | After |
|---|---|---|
| One node, 1,024 MiB of cache, a bulk load of 5 GB | 576 | 229 |
| Three nodes, 1,024, a bulk load of 2 GB and then the standard workload | | 208 |
| Three nodes, 128, 9,000 unpipelined clients | 288 | 148 |
| Three nodes, 64, 1.1 GB of data | | 160 |
| Three nodes, 128, 30 MB/s of large values, and 30 ms added to each sync of the pages | 1,721 | **393** |

Over ten minutes on the real disk, with 9,000 unpipelined clients at 200,000 a second, the peak was **198** above the default cache, and did not move after the fourth minute. It had been 496.

An idle node with 8 MiB of cache has 1.8 MiB of memory of its own, and had 6.9.

**What went wrong on the way**

- We let any free stretch be cut by setting `lg_extent_max_active_fit` to 64. A node then grew to 985 MiB with 300 in use. This version also shifts by that number to decide
  which neighbours to join, and the shift overflows. With 20 it is well.
- We first went by the heap's count of active pages, and a bulk load ended 327 MiB above the cache. Resident memory was 16% more than that count, which we put down to gaps too
  small for a leaf. So the difference is now measured whenever the process grows, and counted too.
- `mimalloc` below 4 KiB and `jemalloc` above peaked at 533 MiB, where `jemalloc` alone, run at the same time, had 483. It was a rough build, and was not kept.

**The price**

- A cache of 1,024 MiB held 880 to 900 MiB of leaves after that bulk load, and about 800 at the end of the ten minutes, which were often overloaded.
- The build needs `make`.
- No CPU that we could see. Side by side at 60,000 a second, unpipelined, the nodes had 8,583 samples outside the kernel, against 8,424 before. The allocators' share of those fell from 1,908 to 1,106.
  In three more pairs, pipelined, an operation cost 21.2, 18.7 and 20.3 µs, against 20.7, 19.8 and 20.4.
- **What it does to p99 is not known.** The box's load was above 100 during those pairs and the ten minutes, and both builds had windows of seconds. All threads now share one heap's locks.

**Still missed:** the last line of the table. It stayed at 256 above the cache for as long as the store was behind, and the peak came at the end of the run. We did not find what it held.

A cache is now trimmed a few dozen leaves at a time. When it first filled, every leaf could have a second chance, and one poll would then go through them all. We saw that in the code, and did not measure it.

## Every bound at `e06e3247`

This survey was part of the manual.

| What | Bound |
|---|---|
| Forwarding facts | the latest 512 of each group |
| Write ids | only those in flight; a session goes after ten idle minutes, or after two and a half once a machine has 200,000 |
| Handoff counters | two for each other group, dropped when that group is |
| The log | released by each checkpoint, and its file is written round and round; 8 MB a group in memory, or up to 128 MB while a member takes a snapshot, if there is memory for that |
| Pages | freed by the checkpoint after their last use; large holes go back to the file system |
| The pages of one leaf | five. Each replica then merges the upper ones, and the leader holds a write to the leaf until it has done so (`replica/leaves/compaction.rs`). A follower whose reads are slower has more until it has caught up, and so has a leaf with a page that cannot be read |
| The index | its runs are merged a little after each write (`disk/src/store/index/`). storage.md describes all the files |
| Leaves in memory | `--cache-mb`. The entry of a dropped leaf counts against it until its turn comes |
| All memory | `--cache-mb` and 256 MiB. The cache gives up as much as three quarters of itself (`persist/leaves/cache.rs`). Writes and repairs wait for a disk that is behind |
| The nodes' metadata | about 450 bytes for each leaf that is not sealed, and at most 600 for each segment. Beyond three quarters of the cache and 136 MiB, the machine's groups refuse puts |
| Copies | about 14 bytes for each run. An edge's move adds one, and expiry removes it. A month at two moves a second is 73 MB |
| Leaders, peers and loads | one entry for each group or machine, dropped when it leaves or falls silent |
| Requests that wait for a machine's thread | 65,536, and four more for each connection |
| Values that wait for that thread, in searches, and with leaders | 16 MiB in each of those places, or at most twice that |
| Operations that wait in a client | those of one timeout, and of 50 ms once an overload is being shed |
| Operations that a client, a proxy or a thread of a gateway has set aside because their range is down | 32,768, with 32 MiB of values |
| A client's routes | 16,384 ranges |
| Connections | those between machines close after 30 idle seconds. A client's stays while the client lives, and closes two minutes after it dies |
| Removed machines that have not said farewell | the latest 256. One that is not among them, and knows no machine that is left, says in its log what to do |
| A leader's latest changes | 16 MiB, while the parcel index is on, and until five seconds after the last reader of the change feed has asked |
| A leader's entries of the parcel index that are not stored yet | 65,536 |
| The audit trail (`cluster/audit/`) | 4 MiB on each machine. Older entries are folded into one for each certificate and kind of act |
| Marks | one small file for each machine, overwritten in place |
| Incarnations | in each replica, one entry for each machine that has ever rejoined or joined its group |

A client, and a server's table of addresses, keep one small entry for each machine that they have ever spoken to.
`tools/measure/soak` watches memory, disk, open files, nodes and latency under load.
