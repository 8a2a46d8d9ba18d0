# Segments leave the machine's thread

**The problem.** [Sealing](segments.md) doubled the hot path's p99, and [repair](resumable-repair.md) reached 144 to 183 MB/s of the 300 wanted. Three nodes on 8 cores that were offered 600,000 operations a second
collapsed 70 s into a run, which is 40 s after their first leaves grew cold. Each seal copied and sorted 2 MiB in one turn of all three replicas. A copy decoded each segment, sent it as plain records, and compressed it again.
`check` merged every segment that had a late page on the machine's thread.

Unless a line says otherwise, each figure is one run on a 32-core EPYC virtual machine that ran nothing else, with one disk for all nodes, a build of 16 codegen units, and the log at `debug`. No answer was wrong.

## The disk was never as slow as we thought

We had taken the disk to do 300 MB/s, and suspected the throttle and the store's syncs. That figure is the rate at which this machine first touches the memory of the system's cache.

| `dd` | MB/s |
|---|---|
| Through the cache, with one sync | 300 |
| Direct, 1 MiB at a time; with a sync for each | 1,300; 1,600 |
| Direct, with a sync for each 256 KiB | 675 |
| Three direct ones at once, each | 536 |

So the pages of a copy, and those of a load whose log passes 100 MB/s, are now written directly. Other pages are not, since a tenth of the reads ask for old keys soon after, and those would then go to the device. We did not try that.

## What changed

| Change | The alternatives |
|---|---|
| **A thread of the disk lays segments out.** It gets the old pages once they have been read in the usual way, so it can neither fail nor hang. The segment keeps those pages until the new one is stored | The store's thread could do it, but checkpoints would wait for zstd. A thread that did its own reads would need a second way to find damage and hung reads. Switching to the new page at once would stop lookups whenever the store does |
| **A seal drops its leaves' cached images,** and they are read again | Three leaves in four have a late write, so their images match no page. Keeping them would have saved about 4% of a core at the peak, by arithmetic |
| **A copy sends a segment as it is stored.** Its leaves' checksums no longer depend on the page's id | Handoffs and the repair of a damaged page still send records |
| **The disk digests whole stacks of pages** for `check`, and verifies each leaf's fences | |
| **The directory has two levels,** so a lookup decodes 30 of its entries and not 250 | A table that is searched in place would not fit in one sector. A cache of directories would need its own bound |
| **LZ4 is tried on a sample first** | |
| **Copies and sealing read on two threads, behind clients' reads,** and 256 KiB at a time | Twelve streams could otherwise have 48 MB queued at the device, ahead of the log |
| **The scrub reads a quarter as fast,** and rests a fifth as long for each second of work, so a pass begins about as often | |
| **A group seals from 2,048 leaves on,** not 8,192 | A node with two shards would have kept 2.8 GB unsealed |

We did not time these one by one. Two profiles on a crowded machine, both of overloaded nodes, give these shares of the nodes' CPU before and after all but the last row and the two threads:

| The directory | LZ4 and encoding in the store | The store's thread | Layouts on the machine's thread | On their own |
|---|---|---|---|---|
| 2.4%; 0.5% | 3.9%; 1.1% | 7.6%; 3.5% | 2.0%; under 0.5% | none; 1.2% |

Afterwards, in 6 s of one machine's thread at 300,000 a second, nothing of sealing ran for 1.5 ms at a stretch, and checkpoints for at most 2.5 ms. The longest chore was the balancer's heat map, at up to 3.5 ms four times a second.

## The hot path

`tools/measure/size --steps sustained`: three nodes of one shard on 8 cores, at 600,000 a second for 100 s. Other work on the hot path lies between the two builds too, and the host withheld 47 s of CPU from the first run and 1 s from the second.

| | p99 of each 10 s, ms | Failed | Turns over 3 ms | CPU of the store; of the readers, s | Peak, MiB (bound: 1,280) |
|---|---|---|---|---|---|
| Before | 23, 25, 39, 31, 42, 90, 69, 909, 3,441, 5,014 | 241,727 | 18,690 | 59; 36 | **1,312** |
| After, without the two threads | 12, 14, 13, 14, 17, 22, 18, 35, 27, 35 | 0 | 2,302 | 45; 18 | 1,249 |

**The p99 still triples in such a run.** The machines' threads are 90% busy, and once the data outgrows the cache, cold reads, late pages and eviction come to about an eighth of their work. No one part of that is over 3%.
We made no run without sealing beside it, so sealing's own share of the rise is not known. Each late write still costs a tiny page, a read and a rewritten late page, which is where we would look next.

## Copies

`tools/measure/repair`, with one shard a node. Times include the node's start, or the second after which a dead one is given up. The *tolerance* is how much longer the throttle lets waits become.

| Run | Load | Two threads | Tolerance | MB | MB/s | p99 before; in the first 10 s, ms | Longest turn, ms |
|---|---|---|---|---|---|---|---|
| A wiped disk of three | 330,000 | no | 15% | 4,032 | 227 | 8.0; 18 | 24 |
| | | yes | 15% | 4,032 | 201 | 10; 31 | 29 |
| | | yes | **60%** | 4,454 | **281** | 9.7; **48** | 20 |
| The same, and the receiver is killed | none | no | 15% | 4,454 | 465 | | 16 |
| A dead machine of nine | 550,000 | no | 15% | 1,751 | 198 | 106; 74 | 29 |
| | 330,000 | yes | **60%** | 1,758 | **332** | 16; 22 | 8 |

We chose 60%, since a dead machine is the common case in a large cluster, and it then meets both targets. **A refill under load meets neither:** it should reach 300 MB/s at twice the p99. There the two sources must both sync every write,
and all three nodes share one device. The two threads were meant to lower that p99, and these runs, between which other work landed too, show no gain from them.
In the run with the kill, 4,150 MB crossed the loopback device. That is less than the records' size, since segments are smaller, so what was sent twice can no longer be told in this way.

## Large values

`tools/measure/size --steps large` offers 500 MB/s for 6 s. Each node stored 194 MB/s of 4 KiB values and 291 of 64 KiB, which is **36% and 54%** of a direct `dd`'s 536. The target of 60% is missed.
So short a run ends with pages still unwritten, and every byte [is still written twice](write-path-disk.md#large-values), so 50% is the most that could last. A node peaked at **1,329 MiB** in that overload, which is 49 over its bound.

## Size

`tools/measure/size --records 46000000 --bench-flags=--json-values --small-file-cache`: three nodes with `--cache-mb 256` and 10 GB of records each, in 319,000 leaves. The steps began 40 s after the load, under 20,000 operations a second.

| | Measured | Longest turn, ms |
|---|---|---|
| The load | 94 s, with a peak of **573 MiB**, where the bound is 512. The later steps raised it to 602 | 44 |
| From `kill -9` to the first answer | 0.7 s, with 142 MiB | 18 |
| `check` | 16 s | 17 |
| A refill | 778 MB of records a second | 23 |
| A cold lookup, with all else that the nodes read meanwhile | **28 KB** asked for, and 36 KB from the device | |
| `pages` | **87 bytes a record,** where unsealed leaves take 72 | |

Sealing had probably not ended when the lookups ran. One node with 8 million such records, 95 s after its load, read 9.0 KB from the device for each lookup, some of which its cache served.

**The disk's target of 0.6 is missed after a bulk load.** On one node with 5 million records, and 8,192 leaves a group left unsealed, `pages` took 348 MiB before any was sealed, and 356 once 55% were. We infer that the rest is holes: the pages of many depots lie
side by side, so a sealed leaf frees about 10 KB, and only holes of 256 KiB go back to the file system. New leaves do use them. Under a steady load they should stay near one minute's writes, which we have not measured.
Punching smaller holes, or writing each group's pages in key order, is the next thing to try.

**Digits.** Where a sample gains by it, a segment's values give up their digits to a third column. With zstd's Python binding, on 9,000 of `bench`'s scans in leaves of 150, these are the bytes of one value:

| Level | As it is | The rest; with digits in order (**chosen**) | With a column for each number | With numbers in binary |
|---|---|---|---|---|
| 1 | 26.4 | 5.3; 19.8 | 18.8 | 19.2 |
| 6 | 24.3 | 4.1; 18.2 | 17.7 | 17.8 |

By arithmetic, that takes a segment from 0.58 of LZ4's size to 0.49.

**Tiny leaves.** One entry of a bulk load makes thousands, which no checkpoint had gathered, since they were not yet quiet. In a profile of 13 s, taking checkpoints cost 8 to 40 ms of CPU 107 times. Leaves beyond 4,096 are now gathered at once.
In a second profile of 9.5 s, on a more crowded machine, saving passed 8 ms half as often, but still reached 46 ms. **We did not run 18 million leaves again,** so neither their longest turn nor their `check` has a new figure.

## What went wrong

- `check` counted 699,864 of 700,000 records in a tree at rest. A group that was short of memory went on sealing during a check, and a segment that spans the bound of a doubt is counted twice or not at all. Such a group now seals only if puts keep coming or its memory is nearly gone.
- A layout was at first accepted whenever the segment still began with the same pages. A cut or a second seal can leave those and clip the pages above, which would have shown a neighbour's keys as late records. It now needs the same version. This was found by reading.
- We tried to compare the pace of copies on a crowded machine. Requests took up to 200 ms there before any copy began, so the two runs (147 MB/s, and 99 with the two threads and a tolerance of 50%) say nothing.
- **The soak is still not clean.** `tools/measure/soak --minutes 21 --leaf-records 2 --rate 20000 --clients 300 --cache-mb 32 --kill-every 90` made 20 turnovers. Samples a minute apart had 147 to 180 MB of memory, 189 to 229 MB of disk and 344 or 345 open files, with no trend.
  No answer was wrong and the tree was sound, but the clients shed 29% of the requests. The nodes had six shared cores at a low priority, on a machine whose load was 30 to 190. We believe that was the cause, and have not shown it.

## Replaced tests

`digests::a_digest_leaves_out_only_the_pages_that_are_damaged_or_missing_or_have_deletions` expected no digest of a page with deletions. The disk now merges pages itself, so the test expects the digest of the records that remain, and has a new name.

`throttle::the_rate_settles_where_waits_begin_to_grow` has the same limits, but its waits now grow by 1 ms for each 18 MB/s beyond the knee, and not each 50. That puts the wider tolerance at the same rate, 25 MB/s beyond the knee.
