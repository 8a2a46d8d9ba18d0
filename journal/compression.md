# Pages are compressed with LZ4

**The question.** The standard workload's values are random, so compression can only cost there. Real scans are likely to be text.

**Options.** Both were built: pages with only their keys' prefixes left out (last at `d66afe1`), and the same bytes through
`lz4_flex`, kept only if an eighth is saved. The log is not compressed, since clients wait for it.

**Measured** on one machine with a 4 MB cache: 600,000 records in 20 depots, then one scan of them all. The JSON values are about 90 bytes with
six fields, random where real ones would differ, and went in through `rightlink import`. Two rounds, in turn, on crowded cores.

| Values | Pages | Page file, MB | Store's thread, ms | Readers' threads, ms |
|---|---|---|---|---|
| JSON | plain | 61.8, 61.8 | 113, 93 | 69, 57 |
| | **LZ4** | 24.4, 24.4 | 203, 190 | 67, 133 |
| Random | plain | 74.1, 74.4 | 105, 121 | 64, 81 |
| | **LZ4** | 74.2, 74.3 | 131, 147 | 71, 75 |

**Chosen:** LZ4. Text takes 40% of the room, for 0.16 µs a record when it is written and up to 0.13 µs when it is read from disk. A failed
attempt costs 0.04 µs a record, which over three replicas is 0.04 µs for each operation of the standard workload. None of it is on
the machine's thread. We had planned to stop trying after a few pages that did not shrink, but that is not worth its code.

Leaves in memory, parcels and snapshots are not compressed, and balance counts plain bytes. No other compressor was tried.

## Segments are compressed with zstd

**The question.** A month of history is nearly all [segments](segments.md), which are written once and seldom read. The target was 0.6 of the disk that LZ4 took, for scans like real ones.
`bench --json-values` makes those: 175 bytes in ten fields, with weights, sizes and postal codes drawn evenly. We made that layout up, and have no real scans.

**Options.** First with the libraries' Python bindings, on 9,000 such records in the layout of a page. Each cell is the size over that of LZ4 on leaves of 29 KB. *Columns* compresses the values apart from all else.

| Leaf | Level 1 | 3 | 7 | Columns: level 1 | 3 | 7 |
|---|---|---|---|---|---|---|
| 8 KiB | 0.78 | 0.78 | 0.72 | 0.73 | 0.73 | 0.67 |
| 16 KiB | 0.72 | 0.71 | 0.64 | 0.64 | 0.64 | 0.58 |
| 29 KB | 0.68 | 0.67 | 0.62 | **0.60** | 0.60 | 0.55 |

A dictionary of 4 KiB for each segment took leaves of 8 KiB to 0.61 at level 5, but cost 20 ms to train, and would be read with every cold lookup. The first 4 KiB as a dictionary gave 0.64.
So zstd alone gains a third, and columns an eighth of the rest. Keys' prefixes were left out already.

Then with the real encoder, on 20,000 records that `bench` had stored, where LZ4 took 71.7 bytes a record:

| Level | 1 | 2 | 3 | 5 | 6 | 7 | 9 |
|---|---|---|---|---|---|---|---|
| Size over LZ4's | **0.581** | 0.601 | 0.592 | 0.582 | 0.554 | 0.544 | 0.530 |
| MB of records a second | **344** | 330 | 309 | 172 | 126 | 107 | 80 |

**Chosen:** columns at level 1. The store's one thread compresses all that a repair brings, so a higher level would set the pace of repairs. With its directory, a segment takes **0.582**.

**We had first fixed a segment's leaves at 8 KiB,** for the sake of cold lookups, and that would have missed the target. What a lookup pays for is the size on disk. So a sample of each segment is
compressed, and its leaves are cut to take 8 KiB there, up to 32 KiB in memory. Records that keep more than 0.7 of their size, as the standard workload's do, are not given to zstd.

**The whole file gains less at first.** Straight after a bulk load of 30 million such records, `pages` took 52.3 bytes a record, against 72.3 for 5 million that were not sealed: **0.72**. Each group
keeps 8,192 leaves unsealed, and the holes that sealed leaves leave are kept for new pages up to an eighth of the file. We did not measure a file that had reached a steady state. The aim of 0.4 is far off: it would take columns for the values' own fields.
