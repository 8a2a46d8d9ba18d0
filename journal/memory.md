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

**Not tried:** `jemalloc`, and a pool of our own for leaves.
