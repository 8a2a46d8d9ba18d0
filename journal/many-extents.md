# A store of many extents

## The problem

Every move of an edge leaves an extent. A page ends with its extent, and only that page says where the next begins. So a count, an export, a backup and a first feed each took one round trip for each extent, in turn.
A follower asked about each extent once a second, and its cursor had a piece for each.

On twelve nodes, 20,000 extents took 13 to 22 s to count and 200,000 did not end in 40. A follower of 6,800 kept 1.5 cores busy with nothing to report. On 300 nodes a count of 4 billion records had not ended after 45 s, with the servers [82% idle](where-the-time-goes.md).

## Walks

Only the last was built.

| | Verdict |
|---|---|
| Take the borders from a machine's copies, and ask 32 extents at once | It hides the round trips, but each extent still costs a forwarded request, a route and a receipt. We reckoned 25 µs of the nodes' time and 10 of the client's, or 5 s for 200,000 |
| A machine gathers one page from many groups | Old clients would gain too. But a page has one receipt and one revision, and the machine would hold every reader's memory |
| **A *sweep*: one group makes the read at each of its extents, and the client keeps the pages under their first keys** | A few requests for each group |

**Reading ahead can change no answer.** Each page is exactly what the same read would have answered at that key, and the walk still goes from key to key. If the page for its key is missing, because the extent has moved or its group is down, it asks by that key as before.
So snapshots, tables and the hidden index needed no rule of their own. A walk begins to sweep once it has crossed eight extents. Of a long extent only the first page of rows is read ahead, since cuts serve the rest better. A count goes on within it, so all groups count at once.

## Following

| | Verdict |
|---|---|
| A cursor with one revision for each group | The reader no longer knows which revision holds for a key. Keys that have moved need the giver's older mark, or are sent again whole, and each leaf needs the revision of its arrival. A merge asks the cursor about single keys, and could not |
| Keep all pieces in memory, and store a lossy cursor | A resumed feed would repeat records, and every increment of a backup would still walk all extents |
| **Keep the cursor as it is, and make its pieces equal** | Every argument about it still holds, and so do old cursors |

A *watch* asks each group which of its extents have anything at or above the least revision of the cursor. That reads no leaf. Those extents are then read by key, as in any feed. The others all go to one *floor*, so they become one piece.

### Why it is exact

A piece says that the reader has every change of its keys below one revision. That is true of a key for ever, wherever it goes.

1. A group's report is read at one moment, after its lead is confirmed. It lists each extent whose leaves or notes of removals reach the revision that was asked about, and gives the group's counter. Every later change of those keys is above that counter, in any group, since handoffs and take-backs carry it.
2. Each report also has a sum over all its extents, of the hash of the high key less that of the low. The sums add up to that of the range only if the extents tile it, but for one chance in 2⁶⁴. Each key is then in exactly one report. The reports need not be of the same time.
3. So a key that is not listed has nothing unseen below the least of the counters, which is the floor. If the sums do not agree, the floor stays.
4. A recovery or a fork changes the epoch, which each report names. A rollback is found by receipts: the cursor keeps one for each group, and presents it to that group. Those of a silent or retired group go to all the others, which judge them by what came with their keys.
5. Format 9 refuses a sweep, and the feed then asks about each extent as before. It tries again once a page is of format 10.

A listed extent keeps a piece of its own only while it has a change above the floor. To lower its place would be safe too, but would send that change again.

### Levelling

An idle group's counter stands still, and would hold the floor down until every extent was listed. So a reader that is told of more than 256 extents gives each group the greatest counter that it has seen, and the group logs that as if a handoff had brought it.
Counters come with a code made from the receipts' key, so a reader cannot invent one. Lineages are levelled with them, or a floor would have none, and no merge could order a backup.
We first meant to level by gossip. That would wake every idle group whenever anything is written, whether or not anybody reads.

### When the reports do not tile

A run in transit is in no report, and during a drain there is always one. After ten such rounds the feed walks over all keys, reading ahead. If a group has failed, the others' listed extents are still read, and the range is reported as held back.

## How it is checked

The simulator's reader sweeps from two pieces on in `WATCH_SEEDS`, through faults, moves, losses, the index, retention, tables and the upgrade. Each time that it says up to when it is complete, the history takes its whole copy for a scan that began then.
A scan and a count that read ahead must end as plain ones do. Seeds 0 to 99 passed at their first run.

| Planted bug | Its script |
|---|---|
| `WatchTakesGreatestCounter`, `WatchNeverLooksAgain` | `watch-across-moves` |
| `WatchIgnoresCoverage`, `ReadAheadSkipsGap` | `watch-beside-a-dead-group` |
| `WatchIgnoresRemovals` | `watch-tells-of-expiry` |
| `WatchForgetsReceipts` | `watch-after-a-rollback` |

## What it costs

`tools/measure/extents` stores the same records on twelve nodes twice: with no moves, and with a move after every second record. It checks every count and listing. The build was `b1010563` before its last rebase.
The larger size is **one run on a busy computer**, with a load average of about 140. Brackets have the store with no moves.

| | 20,000 extents, quiet computer | 200,000 extents, 400,000 records | Aim |
|---|---|---|---|
| Count | 0.06 s (0.03) | 1.5 s (0.05) | 3 s |
| Export | 0.13 s (0.11) | 3.3 s (1.0) | 10 s |
| Full backup | 0.35 s (0.30) | 8.5 s (0.5) | 10 s |
| Empty increment | 0.12 s (0.06) | 1.9 s (0.1) | |
| First feed | 0.44 s (0.53) | 9.4 s (4.6) | 10 s |
| Its cursor | 399 bytes | 399 bytes | 100 KB |
| The nodes' cores when idle, and with an idle follower | 0.11 and 0.17 | 0.41 and 0.39, which is noise | 0.1 more |
| p99 of old reads | **125 to 142 ms** (4 to 5), at 100,000/s | **1.4 s** (36 ms) with a tenth of the reads old, at 30,000/s | 1.5 times |

With all reads old, the larger store had a p99 of 13 s, and 118,373 requests failed. None was answered wrongly.
Two runs with 40,000 extents put the follower at 0.10 of a core, which is just the limit. Its questions keep the machines from going quiet.
A walk still costs something for each extent, so the three aims of 10 s would be missed at ten times the size. We have not tried that, nor 300 nodes.

## Old reads

A client learnt one route for each miss, only a thirty-second of its window may be without a route, and it forgot routes beyond 16,384. So with 200,000 extents nearly every old read was a search.
Now a client can ask for the neighbours of a route that it has missed. It gets 8 KiB of the runs around it from the machine's copies, and keeps 262,144. A machine spends at most a quarter of its time on that.

This is one run on a 32-core EPYC, in `--release`, beside two other benchmarks. Each load is 50,000 requests a second for 20 s, from a client that begins with no routes.

| | Never moved | 200,000 extents |
|---|---|---|
| Only old lookups: median and p99, ms | 0.97, 2.3 | 1.16, **177** |
| The p99 of the last 10 s | 2.3 | 3.1 |
| The standard mix: median and p99 | 1.57, 3.3 | 1.51, **100** |
| The p99 of the last 10 s | 2.9 | **11.6** |
| Messages for each request | 1.000 | 1.004 |
| Processor time for each lookup, µs | 118 | 115 |

None failed. So lookups are within 1.5 times once the client has learnt the routes, and **not in its first seconds.** Scans miss the aim too. These extents have two records each, so a scan of 20 rows asks ten groups in turn. A real extent has thousands.
The idle nodes used 0.63 of a core just after the moves, and 0.04 without any. We did not find out why.

## What is left

**Fewer extents** are the aim of [longer stays](longer-stays.md).
