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
