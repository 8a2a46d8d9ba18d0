# Restores, imports and large values against `49cb1986`

## The problem

[An earlier sitting](one-commit-measured.md) had restores at 800,000 records a second against the release's 1,300,000, imports 10% slower, and inserts of large values a fifth slower. Nobody had profiled them.

## What we found

| Suspect | What the profile or the trace showed | Change |
|---|---|---|
| A restore ends by placing edges | That takes 0.15 to 0.3 s, of a gap of 1.4. **It was the wrong guess** | None |
| A restore is idle for half a second after it has verified | The base of revisions rose only in steps of a second, and a new cluster has just set it. So a restore waited until its cluster was a second old | The least step is 100 ms |
| An import's reading | Each line was three blocks that one thread took and another freed. A time was read four times over for the sake of the checks on its unit | Lines and records pass between threads in one buffer for each share. A present-day count of microseconds needs no check |
| An import's sort | The one reading thread stood still while it sorted a run of 128 MiB | Runs have 32 MiB, and two are sorted aside. Three stay in memory |
| The nodes' appends | A flooded leaf grew by an eighth at a time, so each byte was moved eight times, and each append searched the leaf | It doubles beyond 48 KiB, the next edge begins with room for up to 2 MiB, and an append compares with the last key first |

## What it gained

These are three alternating runs on a quiet 32-core EPYC with real syncs, in the release profile, and every record was compared afterwards. The new program's allocator had its profiler compiled in, and switched off.
`tools/measure/bulk` had 3 million records, and rates are in thousands a second.

| | `49cb1986` | Now |
|---|---|---|
| The floor, which is three synced copies | 2,741; 5,774; 4,089 | 6,157; 5,275; 3,791 |
| Sorted import | 768; 932; 926 | 971; 977; 941 |
| Shuffled import | 617; 585; 602 | 742; 757; 801 |
| Restore | 1,303; 1,360; 1,313 | 1,330; 1,402; 1,346 |
| Export as JSON | 1,094; 2,273; 1,984 | 1,488; 2,453; 2,083 |
| Backup | 3,717; 3,364; 3,419 | 3,300; 3,976; 3,580 |
| Count | 21,000; 22,000; 24,000 | 52,000; 54,000; 53,000 |
| Inserts of 4 KiB | 44.4; 41.8; 42.8 | **36.9; 34.2; 33.6** |
| Of 64 KiB | 3.28; 3.13; 3.34 | **2.65; 2.65; 2.76** |
| The p99 of 150,000 inserts a second on six cores, without the index, ms | 8.6; 8.3; 9.3 | 14.3; 11.3; 9.5 |
| With the index | 50; 47; 36 | 89; 30; 23 |

So imports and restores are no slower than in the release, though only the shuffled import is clearly faster. No insert failed beside the index, and its p99 was better in two runs of three. **Large values are still a fifth slower.**
The changes were not timed one by one. On a busy computer, in single runs, a restore of 2 million took 2.6 s into a new cluster and 1.9 s into one that was a second old. With the changes to the leaves, an insert of 4 KiB took 110 µs of the nodes against 131, which the quiet runs did not confirm. Small inputs were not timed.

## What stands in the way

| Obstacle | How we know | The next design |
|---|---|---|
| **Why large values are slower is not known.** An insert of 4 KiB takes 136 to 144 µs of the nodes against 112 | Both programs were offered twice what they serve. In one profile each, the new one's stores wrote 800 MB for 340 of values and the release's 650 for 390, in 24 checkpoints against 18. It also refused more, moved six times the bytes, and spent 7% of its machines' threads on following searches | Bisect between `49cb1986` and `504552f6`, with a load just under the peak too |
| A checkpoint writes the entries that are not yet applied into a row, in both copies of the store's index, which is then merged | With values of 64 KiB, that index had 19% of the nodes' samples and a tenth of the bytes written | Keep those entries in the log, by covering less of it. That changes what a start replays |
| A leaf holds seven values of 4 KiB | Splits, the copies that they make, and their posts are about a quarter of a machine's thread | [At least a few dozen records in a leaf](what-holds-the-rate-down.md#what-stands-in-the-way) |
| A restore is at a third of the floor | Each record is written to the log and to a page, which halves the floor. The nodes take 0.95 µs for each copy of a record, of which a sixth is the first touch of memory, and nothing else is over 7% | Pages that are built once by the leader, and adopted |
| An import reads its input twice, and the first pass sends nothing | The command takes 3 µs for each record, against 0.7 for a restore | Keep the first pass's records if they fit in memory |
| A count of 4 billion records takes 39 times its limit | By arithmetic only: 12,000 pieces, each of 16 requests in turn, with 32 pieces under way, come to the 23 s that were measured | As many pieces under way as there are machines, and a bit in a leaf's row that says that its size is exact |
