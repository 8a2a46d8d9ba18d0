# The cost of one pipelined operation

Three nodes peaked at 950,000 operations a second, with their protocol threads full. A profile blamed copies of bytes, reference counts and allocation for 30% of that.

## How we measured

The computer was too busy for timing: one binary took from 1.8 to 2.7 µs an operation in runs a minute apart. So `crates/sim/examples/pipelined_cost.rs` runs three `Machine`s in one
thread, with real frames, 500 operations a turn and disks that take no time. We counted its instructions under `callgrind` at 400,000 operations. For time, we ran all the builds **at once on one core**, so that
they met the same neighbours, and compared their user time at 2,000,000 operations. That includes the example's generator, which is about a fifth.

| Build | Instructions an operation | User seconds on three cores |
|---|---|---|
| Before | 12,669 | 6.80, 5.73, 6.26 |
| Frames and rows | 11,036 | 5.81, 4.89, 5.39 |
| And searches, sessions and queries | 9,982 | 5.54, 4.71, 5.17 |

The changes were built in those two steps. Their own gains below are the counts of the functions that each touches, and inlining blurs those by some tens.

| Change | Instructions: before; after | What it does |
|---|---|---|
| Decoding requests | about 1,350; 650 | The usual frames skip `prost`'s types (`wire/src/convert/shortcut.rs`). A small request's key and value are copied out, so nothing counts references. It took 220 to 270 ns, and now 100 to 125 |
| Encoding responses | about 750; 250 | The same. It took 230 to 260 ns, and now 95 to 120 |
| Rows | about 1,000; 600 | A row is one copy and not four, and a cursor is one allocation and not three |
| Sessions | 980; 290 | A plain write only sets a bit. The hash is `ahash` with a random key, where it was SipHash. Few sessions are not prefetched |
| Queries | 8 copies of about 240 bytes; 2 | A query is boxed once |
| Finding leaves | 607; 664 | The searches of a batch take each step together. That costs instructions, but their share of the samples fell from 5.7% to 3.7% |
| Comparing keys | no change | A fence is compared as one 128-bit number. It was meant to save 200, and saved only the calls to `memcpy` for short keys |

A scan of a quiet leaf used to be *lent* to the I/O thread. But the budgets of replies that came later ask for a page's size three times, once on the protocol thread, and each walked its rows. Lending is deleted.

## What did not help

- **A larger cache for each thread in `jemalloc`** (`tcache_ncached_max:16-320:2048`). It seemed to save 13% when the builds ran on different cores. On one core it took 5.70, 4.74 and 5.28 s against 5.54, 4.71 and 5.17. A larger `tcache_max` did nothing either.
- **`SmallVec` for the batches.** Collecting into it cost 400 instructions an operation in a build with 16 codegen units. They are `ArrayVec`s now.
- **Another allocator** was not tried again. The bound on memory rests on `jemalloc`'s one heap ([memory](memory.md)), and allocation is now about 500 instructions.
- **Receipts.** Their share was mostly the larger messages being moved, and went with the changes above.

## What is left

The profile is flat. `memcpy` leads with about a tenth, for a scan's rows (twice), a split's records, and `Request` and `Response`, which are each moved four or five times. Leaves that hold several depots have hints that tie, and
a search of one visits several records. That is 500 instructions and many cache misses in a young cluster, and ends once each depot has filled a leaf. Each write also looks its leaf up once more than it must, for `obstacle_to_write`.

## The peak did not follow

On a quiet 32-core EPYC, three nodes on 8 cores were offered 1,600,000 operations a second for 6 s, with `tools/measure/load`. `53923e61` served 861,000 at 5.6 µs, in one run. `23a3ddfd`, which has these changes and many others, served 528,000,
812,000 and 942,000, at 8.1, 5.8 and 5.3 µs. The goal was 1.6 times, so it is missed, and these changes were never timed alone on real nodes. The worse runs had more hops (1.28, 1.09 and 1.004 a request) and more handoffs (157, 154 and 104, against 95).
So we suspect placement and routing under overload more than the cost of an operation. That was not tested.
