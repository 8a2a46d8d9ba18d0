# Cold leaves are sealed into segments

**The problem** (bug 71). Thirty days at the brief's rate are 18 million leaves and 500 GB on each machine. A leaf cost about 450 bytes whether it was cached or not: its node, its fact in the parent, its page's place in the
store's directory, and a row that every start read. With 9.45 million leaves a node had 4,738 MiB and took 51 s to restart. The targets at 18 million, with `--cache-mb 256`, were 512 MiB, 5 s, and no turn over 50 ms.

[A later entry](segments-off-the-thread.md) has newer figures.

## The options

1. **A directory of leaves on disk.** Each replica pages the rows of cold leaves out, and nothing is rewritten. [The prototype](patches/leaf-directory.patch) builds that directory for 18 million leaves:

   | | Measured, on a crowded box |
   |---|---|
   | The directory | 571 MiB on disk, and 7 MiB in memory |
   | A cold lookup | 27.5 KB in two reads, of which the leaf's page is taken to be 25 KB |
   | The parents, which it leaves in memory | **1,551 MiB**, and 12 s to build them |
   | Reading every place, from which a start works out the free space | 2.1 s from the system's cache, after 571 MiB from the disk |

   So it would also need parents on disk and a stored map of free space. Worse, a split, a range delete and a handoff all depend on the fences and versions of single leaves. A follower would have to read those before it
   could apply the entry, [which we do not allow](leaves-without-reads.md). And a damaged block would lose the names of pages, which no peer can supply.
2. **Segments as files of 64 MB, with the same bytes on every replica.** Not built. One insert in a hundred is late, so such a file gathers 640 KB of late records, which need an index of their own. It would also need
   its own ways to be moved, copied, repaired, salvaged and cut, and a descriptor each.
3. **A segment is one wide node, whose first page has a directory.** A cold leaf was already a stack of pages that could be written, cut and cleared unread. A segment is such a leaf, so snapshots, handoffs, repairs, recoveries and
   `check` took it as they were. **Chosen.** The first 700 seeds in which every cluster sealed gave no wrong answer.

**What it gives up.** A parent has one fact for a segment, so parents merge, and a tree that is sealed as it grows stays lower than it would have been. Its directory is in effect one more level. The fences between a segment's leaves are
cut afresh by each replica, and are in no parent and no right link. Copies hold runs, so they do not change. A damaged segment is fetched whole, so only a peer that can read all of it can repair it.
Every record is written once more.

## Why 2 MiB

Late records set the size. A cold lookup reads them all, so they are held to 16 KiB, and then the segment is written again. At 2 MiB that happens about once in a segment's life, and costs 18 KB for each late record, by arithmetic. At 4 MiB it would
cost twice that. Smaller segments would take too much memory: 500 GB are 250,000 of them, at 450 to 600 bytes. It is also the most that a handoff moves at once. The limit of 256 leaves matters only for tiny ones.

A late write changes a whole segment, so a replica that had been away for seconds would have copied most of its group, and the feed would have read 2 MiB for each late record. Both now take only the late page. For the feed that needs the
late page to hold every record newer than the seal on every replica. So a replica that lays a segment out writes those records in both pages.

## Figures

`tools/measure/size` with `--cache-mb 256` on one node, under 10,000 operations a second of the standard workload. Each is a single run, and no answer was wrong.

| | 18.9 million records with `--leaf-records 2`, on a crowded box | 70 million ordinary records, 8.8 GB, with the file cache dropped every second, on an idle computer |
|---|---|---|
| Leaves made, and as `check` counts them afterwards | 18 million, and 9.5 million | 311,000 |
| The load | 378 s | 173 s |
| Metadata; peak memory, MiB | 22; 403 | 7; 488 |
| From `kill -9` to the first answer; memory then, MiB | 1.1 s; 116 | 0.2 s; 73 |
| Longest turn in ms: the load; steady; restart; `check`; a range delete | **223**; 18; **74**; **53**; 13 | 23; 7; 10; 12; 7 |
| `check` | 4.1 s | 5.6 s |
| A cold lookup: bytes asked of the system; read from the device | not measured | 14.3 KB; 18.1 KB, both with the scrub's share |

Tiny leaves flatter the design: those 18 million became about 45,000 nodes, and 500 GB would be 250,000. By arithmetic these take 176 MB. **Nobody has run that many.**

**The hot path.** Three nodes on 8 cores that they shared with the generator, with files in memory, 25 million records, a cache of 1,024 MiB, and 200,000 operations a second. Six runs each, beside a build that seals nothing:

| | CPU an operation, µs | p99, ms | Peak, MiB |
|---|---|---|---|
| Never sealed | 22.6 to 23.7 | 9 to 12 | 1,242 |
| Sealed, up to eight in a poll | 23.2 to 23.5, and 26.2 in the first | **19 to 30, and 151 in the first** | **1,343** |

Three nodes that take all of that load get 600 late records a second each, where one of 300 would get 15. A group that is not short of memory now seals one segment a tick, and a replica writes one in a poll. **What that gains has not been measured.** A bulk load of 18.9 million tiny leaves into three nodes did not end within 280 s on an idle computer, so no refill of segments was timed.

**A lookup in two reads.** Most old segments have late records, which made a third read. A Bloom filter of 12 bits a key now spares that for all but the late keys themselves and about one in 300 others. It takes about 130 bytes a segment. Scans and conditional writes still read the late page.

**The soak.** `tools/measure/soak --minutes 21 --leaf-records 4 --rate 15000 --cache-mb 32 --kill-every 90`, which is 20 turnovers with late uploads and 14 kills. From the second minute on, samples a minute apart showed 98 to 136 MB of memory, 138 to 184 MB of disk and at most 234 open files.
No answer was wrong and the tree was sound. But **the generator shed 23% of its requests**, so the live data varied by half. The box had a load of 100 to 190 on 32 cores, which was probably the cause: the same build then ran for six and a half minutes at a load of 10 to 38, and **failed no request**. Its memory rose from 115 to 130 MB, and its disk from 178 to 210 MB by the fourth minute.
In both, leaves are cold for only half of their life, and by the count of records a leaf about a tenth were sealed at any time. A long soak in which most are sealed is still to be run.

## What went wrong

All on one node with `--leaf-records 2`, where a bulk load makes a leaf of each record, and `--cache-mb 256`. Single runs on a crowded box.

| | Metadata, MiB | Peak, MiB |
|---|---|---|
| As first built | 330, which is the limit | 720 |
| Unposted leaves are sealed too, sealing hurries from a quarter of the limit, and writes wait while 131,072 rows do | 320 | 635 |
| Cached leaves are not read again, removed rows are gathered sooner, and **puts wait while they outrun sealing** | 80 | 403 |

We guessed that posts held sealing up, and that a slow checkpoint's rows were the excess. Neither cured it. The machine's thread was simply full, and puts won until the limit refused them. We did not measure the last line's three changes apart.

- A damaged leaf at first made its whole segment unreadable, so a last copy would have lost 2 MiB to one bad sector. Reads, salvage and reversion now go leaf by leaf. A read that hangs still costs the segment.
- A crowded segment was not split while moves were held, which the simulator's outages found.
- Sealing under `hold moves` stops, as merging does. A `check` holds moves too, so it does not stop a group that is short of memory.

## Replaced tests

- `growth::a_machine_refuses_more_leaves_than_its_memory_can_keep_track_of` now holds moves, since its leaves would otherwise be sealed. Its limits are the same.
- A third of the seeds seal all the time. In those, the probe that overfills a leaf and demands a new version also writes 16 KiB of long keys, since a segment takes that much before it changes.
