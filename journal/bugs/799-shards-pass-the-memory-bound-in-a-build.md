# Bug 799: with many shards, a build of the index takes a node past its bound on memory

Status: fixed.

**Found by** an independent test at the limits.

**How it showed.** Idle nodes with `--shards 16 --cache-mb 64` and 10 million records went from about 285 MiB to 444 and 457 when the index was turned on. The bound is 320.

**Cause.** There were three.

1. Each of a node's 32 leaders sorted in 8 MiB of its own.
2. Each read a segment whole, and the next one ahead, at over 2 MiB each.
3. **The allocator keeps freed blocks of up to 32 KiB for each thread,** and a thread that sleeps never returns them. The heap counted 270 MiB as taken where a sampling profile found 159 in use. The cache had given up all that it could by then.

**Fix.** A sort's buffers and its reading ahead shrink with its shard's share of the memory, and it reads segments by parts (`ops/index/reading.rs`). In a process whose threads could keep a quarter of its memory, they keep only blocks of up to 1 KiB (`cli/src/memory.rs`).

| The greatest peak of three nodes, in single runs | MiB |
|---|---|
| With smaller sorts only | 389; 382, and still rising after 32 s |
| With segments read by parts, and fewer queries under way | 335 after 36 s |
| With fewer slots in each thread's store too, for blocks of up to 16 KiB | 324 after 50 s |
| **With only small blocks kept instead** | **292** after 70 s |

We first suspected the buffers of the links between shards, which hold nothing while idle, and then the index's unsaved leaves, which took 5 MiB.
None of these runs lasted to the build's end, and the last had 4.2 million records to go.

**Cost.** Such a node takes the heap's locks for every block over 1 KiB. That begins at 67 threads with a cache of 64 MiB, and at about 300 with the default one. We did not time it by itself.
This build stored about 67,000 entries a second, where the one that passed the bound stored 160,000, but the computer was busier. With one shard, a build of 6 million records took 7.8 s against 8.8, in one run each.

**Tests.** `a_shard_with_little_memory_sorts_in_short_runs` and `a_build_holds_no_whole_segment_in_memory` in `machine/races/index_pace.rs`, and `hundreds_of_sleeping_threads_keep_little_of_what_they_have_freed` in `cli/src/memory.rs`. The last two were seen to fail without their fixes.
The case on real processes is `tests/known-issues/fixed/799-index-build-passes-the-bound.py`, which peaked at 266 to 276 MiB in three runs.
