# Checkpoints that nobody notices

All figures here are single runs of 9 to 13 s on a busy 32-core Xeon box: 3 nodes on 8 cores and one disk, the standard workload at
600,000 operations a second over 12 pipelined clients. The repeated runs on a quiet machine are in [results.md](results.md).

**The problem.** The median was 4.4 ms and p99 was 17.5. The slowest request of each tenth of a second showed a spike every 0.6 s. We logged every
turn and every sync above 3 ms, and nearly all fell during checkpoints. Each stopped the machine's thread for 4 to 7 ms while it saved 2,000 nodes, and then kept
the disk busy for 100 ms with 19 MB. A group's three replicas log the same bytes, so all three did it in the same instant.

We had been about to make checkpoints rarer, to write fewer bytes. That alone would have made each spike four times as long.

## What we did

1. **Gather the checkpoint all the time.** A leaf that no log entry has touched for a while has its page written, and its row put aside. If it changes again,
   a later row replaces that one. "A while" shrinks as the checkpoint nears, so that only the edges are left for the end. The clock is the group's log
   index, which the nodes already carry.
2. **Draw each checkpoint's size** between three quarters and all of its allowance, so that replicas drift apart.
3. **Give the disk little at a time:** a sync every 256 KB of pages, and every 32 writes of the index.
4. **Then make them rarer:** 64 MB of log in place of 16.
5. **Let a late upload replace a leaf's upper pages.** Each used to add a page, and the fifth had the whole leaf rewritten. Now the small pages are
   written again as one, and the large one stays.

| | Left for the checkpoint | Its pause | p99 once the start was over |
|---|---|---|---|
| Before | 2,000 pages, 19 MB, every 0.6 s | 4 to 7 ms | spikes of 11 to 22 ms |
| Quiet for 64 entries at least | 750 pages, 10 MB, every 2 s | 3 ms | |
| Quiet for 16 | 400 pages, 5 MB, every 2 s | 2 to 3 ms | 7.1 ms in the last 3 s |

We had guessed that 64 entries were 60 ms. From what was left over, they must have been longer, and a new leaf waits twice, since its last stragglers arrive after it has joined the queue.

Over 80 s at 300,000 a second with 256 MiB of cache, a replica then wrote 2.6 bytes for each one inserted. It had been 3.2 over 30 s. **Over ten minutes the gain is
gone:** 4.1, against 4.2 before. That turned out to be [the index](index.md).

## The price

- A restart replays up to 64 MB of log, and the log's file grows to twice that.
- A longer log takes longer to fill with zeros, and we suspected that of some stalls of about 5 ms. The room is now reserved instead. Each sync of the first lap then has
  metadata to save. We measured neither effect by itself.
