# One hot depot: let followers serve its reads

**The problem.** With everything on one depot, one thread serves it all. At 500,000 operations a second the leader's
thread was full: 1.8 µs each, of which about half went on finding and copying records for lookups and scans, and
that mostly in waiting for memory. Its followers were half idle. Moving the edge only fills another thread.

**Options.** Both were built.

1. *The leader alone.* It is still how every request without `any_replica` is served. The last tree with nothing else is `ea041ea`.
2. *Followers too* (`replica/reads/follower_reads.rs`). A follower asks the leader what is committed, once for a whole batch, applies
   that much and reads. The client does this only while it has a deep queue for one leader.

Since then, clients do this only [when the leader asks](fewer-packets.md#reads-go-to-followers-when-the-leader-asks-clusterloadoffloadrs), and scanners do it too.

## Measurements

`tools/measure/load -- --depots 1 --connections 64 --clients 9000 --preload 100000`, for 5 to 10 s. Three machines on eight
cores and one disk, real syncs. **The box was shared and busy** (load 13 to 68 on 32 cores, with other work on the
servers' cores and the disk), so the tails are pessimistic and vary. No run had a wrong answer or a restart from the root.

| Offered | Reads by | Served | Failed | Reads' p99, ms | Inserts' p99, ms |
|---|---|---|---|---|---|
| 300,000 | leader | all | 0 | 4.5 | 6.1 |
| 500,000 | leader | 407,000, 489,000, all, 497,000, 495,000 | 555,174, 67,013, 1, 19,329, 36,335 | -, -, 35, 201, - | -, -, 46, 120, - |
| 700,000, 1,000,000 | leader | 525,000, 350,000 | 23%, 63% | - | - |
| 400,000 | followers too | all | 0 | 8.3 | 15 |
| 500,000 | followers too | all, in nine runs | 0 | 34, 16, 9.5, 9.2, 11, 19, 7.7, 9.8, 13 | 40, 17, 15, 15, 15, 26, 21, 19, 20 |
| 500,000, the final code, 10 s | followers too | all, 499,600 | 0, 3,388 | 32, 183 | 35, 264 |
| 500,000, data in memory-backed files | followers too | all | 0 | 5.2 | 7.4 |
| 800,000 | followers too | 785,000, 786,000 | 70,590, 96,665 | - | - |
| 500,000 with `--overwrites 1` | leader | 457,000 | 182,123 | - | - |
| | followers too | all, in six runs | 0 | 14, 11, 22, 20, 17, 13 | 20, 18, 30, 40, 27, 22 |

A dash means that over 1% failed. Each run with overwrites followed one with splits, in which reads' p99 was 0.7, 0.7, 0.4,
0.6, 1.9 and 14 times as long. The last of those had six elections, whose cause we did not find. The two loads differ in more than
splits: overwritten leaves stand still, so the balancer moves them whole, and inserts make memory grow.

On the standard workload (64 connections, 800,000 a second, one run each) the client's rule leaves all reads with the
leaders: median 9 ms, p99 39 ms, 6.8 µs an operation. With the rule switched off by hand, so that any read could go to any
replica: median 18 ms, p99 137 ms, 993 failures, 6.5 µs. There every machine already leads its share, and nothing is won.

**Chosen:** followers too, for a client with a deep queue on one leader. The ceiling rises from about 500,000 to about
780,000. It costs about 1 µs an operation at 500,000, in more and smaller writes to sockets.

**Not reached:** inserts' p99 of 10 ms at 500,000 on this disk. Without the disk it was 7.4 ms, so the rest is syncs: three
logs and three stores write 150 MB a second to one device that others were using. A quiet disk was not to be had.

## Also tried, at 500,000

| | Inserts' median | Inserts' p99 | µs an operation | |
|---|---|---|---|---|
| As it is | 4.8 to 6.4 | 15 to 40 | 8.4 to 9.3 | |
| Four entries in flight, not two | 4.2, 4.9, 4.5 | 13, 187, 45 | 8.6, 8.8, 9.2 | Not kept: the tail is unclear. The second run had seven elections |
| A beat of 160 µs, not 400 | 4.8 | 29 | 9.7 | Not kept |
| Both | 3.2 | 14 | 9.9 | Not kept |

A scan now touches its first rows before it copies them, so that the fetches overlap, and searches a leaf once. In the
profile, scans' copying fell from 1.1 to 0.8 times the cost of lookups' searching. That is too little to see end to end.

## How it is tested

The simulator has clients that send every read to one machine with `any_replica`. In 1,000 seeds, followers served reads in
35,165 polls. Of 5,000 seeds one failed, in which no follower served a read: 3433, at `d080443`. A cluster of one has just promoted its
second machine, which is down and has not heard, and then the first one's store is damaged. The group stays refused, as it should: see [the simulator](simulator.md#where-the-test-was-wrong).

Two scripts catch two planted bugs: reading without asking, and reading without having applied.

`rightlink-torture --hot` puts its load on one depot. All five runs kept every promise. Four had one seed and 20,000
operations a second. On starved cores, 94% of the operations failed in the first, with 24 s between two faults, and 58% in the
second; beside that one, servers from before this change failed 66%. With more room, 13% failed amid eleven faults. So we take the
first for overload, but its logs were not kept.

## One depot at a million a second

One depot on 18 cores peaked at 660,000 to 810,000 a second, and less in an overload, with a fifth of its requests forwarded. We had blamed the planner's moves and cold reads.
The cause was the bound on what one poll may answer, which is 2 MiB, or about 1,900 reads. A leader keeps the rest for its next poll, but a follower forwarded them. So the busier the followers were, the more they gave the leader, at three times the cost.
A follower now has the leader's backlog of reads.

These are single runs of 6 s on an idle EPYC, with `--release`, 14 pipelined clients and the default three shards. *Before* already had the planner that leaves so busy an edge alone. No answer was wrong.

| Offered | Build | Thousands served a second in the last half | Hops | p99, ms |
|---|---|---|---|---|
| 1,300,000 | Before | 591 | 1.31 | Timeouts |
| | Now | 895 | 1.01 | Timeouts |
| | Now, with one shard | 983 | 1.003 | Timeouts |
| 1,000,000 | Before, on another host | 606 | 1.21 | Timeouts |
| | Now | **998, and none failed** | 1.0001 | 44 |

*Now* also has half an hour of other changes, among them followers that wait for their own cold pages and fewer copies of each request. On two crowded cores, with 450,000 offered, the same two builds served 246,000 and 316,000.

**The aim of 1,300,000 is missed.** The three replicas' threads are full, at 3 µs of one thread for each operation, and half of the 18 cores are idle.
We did not build the plan to lend leaves to other threads for reads. Scans of quiet leaves are lent already, and in a profile of those threads, searching a leaf and copying from it came to about 6%. Finding the leaf took 9%, and would have to stay.
The rest is flat: queues, queries, receipts and the allocator, and each replica's applying of every insert. Other threads would have to take a read from its socket to its answer, with a copy of the map of leaves that each round publishes. That is the next design.
