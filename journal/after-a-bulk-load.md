# Memory, disk and long turns in a bulk load

**The problem.** [The last measurements of segments](segments-off-the-thread.md#size) left three faults. A bulk load took a node 90 MiB past its memory bound. The file `pages` was no smaller for being sealed.
And tiny leaves made turns of 223 ms.

Each figure is one run of a build with 16 codegen units and `--cache-mb 256`, so the bound is 512 MiB. *Crowded* is a 32-core machine with a load of 60 to 170, on which times mean little. No answer was wrong in any run.

## Memory

**Gaps.** We logged the heap ten times a second during a bulk load. The process held 100 to 180 MiB more than was allocated. An evicted leaf leaves a gap of 30 KB, and a segment needs 2 MiB in one piece.
So the cache gave way, the process grew all the same, and nothing ever went back to the system.

| Option | Verdict |
|---|---|
| Let the allocator return free pages after some seconds | Every node would pay for page faults all the time, which is why [we had turned that off](memory.md) |
| A larger margin | It costs every node cache, and bounds nothing |
| **Purge the heap within 28 MiB of the bound,** looking every 10 ms | Chosen. One purge took 47 ms on its own thread, and returned about 100 MiB |

Three nodes with 46 million records then peaked at 476 MiB, where the earlier run had 573. That run's shards and disk differed, and our shorter runs of the old build reached only 444 to 485, so this is no clean comparison.
We did not repeat the flood of large values that passed the default cache's bound by 49 MiB. With the small cache, both builds stayed at 485. What a purge does to p99 is not measured.

**That was not all.** Three nodes of four shards with 18 million tiny leaves reached **750 MiB**. We first blamed the rows that wait for the store, since each shard allowed as many as a whole node. They now follow the shard's memory.
But the fault came back when we gave one node two cores, and the others six each:

| The slow node, after 4 million leaves | Metadata, MiB | Peak, MiB |
|---|---|---|
| With the purge and the bound on rows | 214, and rising | 581 |
| Leaders pause for it, if they are in a hurry | 142 at most | 501 |
| **They pause in any case** | 129 at most | 496 |

A leader paced sealing by its own layouts alone, and a segment keeps all its leaves' pages until it is laid out. A follower that is short of memory and has a long queue now says so in its heartbeat.
Its leaders then seal nothing, and puts wait if those leaders are short of memory too. It says so only for 200 ms after it has finished a layout, so a hung disk stops no put.
A larger quota of layouts for each poll would only have moved the point at which a follower falls behind.

In the second row, a leader that came to be in a hurry between two ticks could seal before it looked again. We blamed that when the new test failed, and were wrong: the test's follower read so seldom that its disk counted as slow.
No put waits for such a disk, on purpose, so **a follower with a slow disk can still pass its bound in a bulk load of tiny leaves** (bug 266). A test shows its segments piling up.

## Disk

Part of the earlier 1.2 was only that sealing had not ended. But two causes lasted. Only holes of 256 KiB went back to the file system, and a sealed leaf frees 10 KB. And each shard left as many leaves unsealed as a whole node.

The store now tracks the free space that it still holds, and punches the longest stretches until a 32nd of the file is left. Of small ones it keeps as much again as its last two commits wrote, since a steady load fills them.
We did not try writing pages in key order, since one write has few leaves of each depot, or moving live pages, which would write them a third time.

| One node, `bench --json-values`, once sealing has ended | Records | Bytes a record | Over the release's |
|---|---|---|---|
| `53923e61` | 5 million | 71.8 | 1 |
| Before, with one shard | 10 million | 45.4 | 0.63 |
| Before, with four | 17 million | 49.3 | 0.69 |
| Small holes go back. This had three nodes of four shards, and only 45 s of rest | 46 million | 45.2 | 0.63 |
| **Shards also divide the unsealed leaves,** 80 s after the load | 46 million | 38.2 | **0.53** |

The last was 0.69 at the moment when its load ended. The sizes differ, and a larger one has a smaller share unsealed, so the rows do not show each change's own gain.
At first the allowance covered large holes too. An older test showed that a range delete then freed nothing for two commits.

## Turns

A profile with call stacks put 60% of the longest turns in taking a checkpoint, which saved up to 16,384 nodes at once. A checkpoint is now put off for up to 16 polls while more than 2,048 are left, and each of those polls gathers more.
In 17 s of a bulk load of tiny leaves into three nodes of one shard, crowded, the longest turn fell from 90 ms in the ten seconds that were profiled, and 319 in all, to 74 in all.
**So the load of tiny leaves still misses 50 ms.** What is left is spread over splits, posts, seals and rows, and grows with the puts in flight. A leader would have to count leaves, and not bytes, when it admits them.

## The figures

`tools/measure/size`, with four shards a node. In the first two columns, three nodes and the generator had 16 of an idle machine's 32 virtual cores, with files in memory, while another cluster used the rest.
That is fewer cores than threads, so the turns include waits for one. Those builds lack the changes to rows, unsealed leaves and followers.

| | 18.9 million records, `--leaf-records 2` | 46 million scans, 10 GB | The same on one node, crowded, with a small file cache |
|---|---|---|---|
| The load; its peak memory | 159 s; **750 MiB** | 61 s; 476 MiB | 116 s; 470 MiB |
| From `kill -9` to the first answer; memory then | 0.5 s; 249 MiB | | 0.4 s; 106 MiB |
| `check` | 2.8 s for 9.5 million leaves | | 16 s |
| Longest turn in ms: the load; a restart; `check`; a refill; a range delete | **412; 57;** 42; 29; 12 | 28 in the load | |
| A cold lookup, from the device | | | 12.3 KB in 1.7 reads |

The lookup's figure is a mean, and some directories were in the system's cache. A key that came late still takes a third read.

With all the changes, one crowded node took the 18.9 million records in 362 s, and peaked at **483 MiB**. It answered 1.1 s after a `kill -9`, with 172 MiB, and `check` took 3.3 s.
Its longest turns were **374 ms** in the load and **111** in the restart, while the machine's load passed 200, and then 25 in `check` and 11 in a range delete. We did not run three such nodes again at that size.

**Sent again.** `tools/measure/repair` now has a refill with no fault to compare with, which sent 1,552 and 1,553 MB. Killing the receiver added 35 and 8 MB, pausing it 16, and killing a source 3.

**The soak.** `tools/measure/soak --minutes 21 --leaf-records 2 --rate 5000 --cache-mb 32 --kill-every 90`, crowded and with files in memory, made 20 turnovers. From the second minute on, samples a minute apart had 107 to 130 MB of memory,
90 to 115 MB of disk and at most 1,036 open files. The tree was sound, but 3.5% of the requests failed, nearly all unsent.
With `--rate 2000 --clients 200`, memory stayed within 67 to 76 MB and open files within 234. The disk reached 67 MB by the seventh minute and ended at 69. **2,308 requests failed unsent, all in the first 30 s,** before any kill or expiry, and none in the 20 turnovers.
The nodes' threads waited for a core three to four times as long as they ran. We take that for the cause, and still have no soak on an idle machine to show it.

## What went wrong, and what is left

- **A refill under load still misses its target.** To save time we ran it beside the load of tiny leaves, on other virtual cores of the same machine, and that spoilt it: the p99 before a copy was 6 to 100 ms.
  The default pace gave 131 MB/s at four times the p99. A fixed 320 MB/s gave 290 at eight times. With a sync after each MiB, or with windows of 256 KiB, requests failed, but those runs were slow before their copies began. Nothing was kept.
- A profile of a source shows 1 ms of its machine's thread for each MB, of which 40% is four copies of the bytes and 25% the socket. With one of three nodes away, two sources at half the peak have little of that to spare.
  Sending segments from another thread is what we would try next.
- A feed still asks about each extent of its range in every pass. One request for all of a group's extents needs a new request, a page with several ends, and routing by group, so we left it.
