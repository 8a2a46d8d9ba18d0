# Leaves of 32 KiB, and data that does not fit the cache

**The question.** A small leaf makes a cold read cheap. A large one makes the directory, which is always in memory, small.

## Measurements

`tools/measure/load --cache-mb 64 --leaf-records N -- --preload 5500000 --rate 300000 --connections 64 --clients 9000`: 670 MB
of records, of which a tenth of the reads ask for any. 67, 134 and 268 records make leaves of 8, 16 and 32 KiB. Three machines on
eight cores and one disk. **The box was shared and busy** (load 14 to 61), and the generator was itself late by the
milliseconds in brackets. Pages came from the system's cache unless a row says otherwise. No run had a wrong answer.

| Leaf, 12 s each, in turn | Median, ms | p99, ms | µs an operation | Peak memory, MB | Written, MB | Kept, MB | Directory at 5 GB |
|---|---|---|---|---|---|---|---|
| 8 KiB | 29 | 189 (182) | 16.8 | 644 | 555 | 890 | 600 MB |
| 16 KiB | 5.5 | 29 (21) | 16.1 | 534 | 561 | 878 | 300 MB |
| **32 KiB** | 5.1 | 19 (6) | 16.0 | 440 | 533 | 876 | 150 MB |

The last column is worked out: a restarted machine with 100,109 leaves held 87 MB more than an empty one.

**Chosen:** 32 KiB, as before. The latencies say nothing here, and CPU and bytes do not differ. Only memory does. We had expected
small leaves to save CPU, but much of a cold read's cost was in waking threads, whatever its size.

## Cheaper cold reads

| In the profile | Change |
|---|---|
| An eighth of the machine's thread went on waking other threads, and a fifth of each reader on being switched | One reader takes all that the system has cached (`RWF_NOWAIT`), and wakes another only before it waits for the disk |
| 7% of the machine's thread walked each new page, looking for deletions | The reader notes whether there are any |
| Decoding compared and indexed record by record | It packs them all, and indexes once |
| Memory grew in steps of 32 MB and never stopped | Memory is touched ahead only until the cache is full |

| 32 KiB unless said | Median, ms | p99, ms | µs an operation | Peak memory, MB |
|---|---|---|---|---|
| Before, 9,000 connections, two runs | 24, 58 | 1106, 1114 (1) | 21.4, 22.6 | 554, 610 |
| Before, 16 KiB, without huge pages | 24 | 3% failed (297) | 18.2 | 544 |
| After the first three changes | 4.0 | 19 (10) | 17.1 | 490 |
| After all, and with compression, 30 s | 3.9 | 22 (1.5); reads 15 | 17.3 | 412 |
| The same with `--late 0` | 3.9 | 21 (1.6); reads 14 | 17.4 | 382 |
| The same with the system's cache dropped four times a second | 6.3 | 25 (1.5); reads 18 | 19.4 | 474 |
| The same, 9,000 connections | 15 | 430 (17) | 20.5 | 400 |

The runs with 9,000 connections began while the edges were still being spread after the preload. In the one that we timed, the queue
was gone after 7 s.

## What is not reached

- **p99 of 10 ms** at 300,000, on this box. The rate is served without a failure.
- **Memory within the cache plus 256 MB.** It is the cache plus 320 to 410. With a 16 MB cache, where nothing is touched ahead, it
  was plus 150 to 260. Building the allocator with `MI_ENABLE_LARGE_PAGES=0` saved 30 to 120 MB there, and 10 to 90 with 64 MB. The three rows
  of the first table had it. It needs a compiler flag, so it is not kept.
- **Three bytes written a byte.** Over ten steady seconds one machine took in 104 MB of keys and values. Its log wrote 144 MB and its store
  335 MB, which makes 4.6. Without late uploads it was 4.5, so they are not the cause. On one depot it is about 3.0, with the log's first
  growth counted. We think that the rest is paid for each edge at each checkpoint: its unfinished leaf, its parent's row, and their
  blocks of the index. Rarer checkpoints would cut that, and cost memory. We did not try.

Bytes kept are 1.15 a byte, log included.
