# A thousand machines on one box

[docs/performance.md](../docs/performance.md) has the figures as they stand. This is what broke on the way. Each figure is of one run of `tools/measure/scale` or a
script like it. *Quiet* is an otherwise unused virtual machine of 32 cores, and *shared* is 16 cores of a busy one. Several changes were often
measured together, so few of them have a figure of their own.

**Where we began** (shared). 1,000 idle nodes took 5.2 cores and 21 GB. A preload of 2.2 million records stopped at 1.46 million, and for the 100 s
until it gave up, no machine answered.

## Idle

A wake-up costs about 100 µs here, all told, and an idle machine had 65 a second: 20 ticks, 40 pulses and 5 rumours. We had suspected digests and
gossip, but the profile was flat. An idle machine now ticks and pulses half as often (`machine/beat.rs`), which gave 3.3 cores. Its mates still wait
300 ms, so a failover is no slower. More than half of the memory was transparent huge pages, and without them it was 9.5 GB.

## Copies

Three costs grew with the cluster or the tree. The first two were found by reading, and not measured.

- The digest of the wide facts was a pass over all of them after every change: 40,000 at Tollgate's size, on the machine's one thread. It is now a running
  sum. Each fact adds a hash of its high key and subtracts one of its low key, so the sum does not depend on how facts are cut into pieces.
- While news is on its way, digests always differ, and each difference drew up to 512 facts. A repair now waits for a second's lull, or ten seconds.
- Wide news went to all `log n` neighbours ten times a second: 24,000 messages a second on 300 machines that were only moving cold data. It now goes to one
  neighbour a tick, which is at most 20 messages a second from a machine at any size. A broadcast tree would send each fact once instead of `log n` times, but
  a dead machine would cost its whole subtree the news. We did not build it.

## The collapse

We expected election storms. Counting messages by kind showed something else (quiet, during the preload):

| Seconds in | 8 | 20 | 28 | 40 | 80 |
|---|---|---|---|---|---|
| "Who leads?" a second | 8,000 | 58,000 | 898,000 | 1,973,000 | 2,383,000 |
| Raft messages a second | 11,000 | 39,000 | 17,000 | 28,000 | 34,000 |
| Pulses a second, of 40,000 due | 39,000 | 38,000 | 15,000 | 12,000 | 12,000 |

A slow disk made a group look down. A survey then asked 2,000 groups, doubted the slow ones and sought their leaders, which made everyone slower. Pacing the
survey alone did not help: the table is from after that. What ended it was a bound on seeking, about 100 groups a second, and surveys that seek no leader
until few groups are left (`cluster/leader_cache.rs`, `routing/survey.rs`).

The same shape then turned up again and again: a cure for one slow machine is poison when all are slow. Each now looks first at whether it would help.

| Cure | What it did to 1,000 machines | Now |
|---|---|---|
| Elect a leader when one is silent | | A machine whose own ticks are late waits longer, by up to 2 s |
| Hand over the lead when the disk is slow | 1,862 elections in one preload (shared), and 179 in a later one (quiet) | Only if a mate's disk is four times as quick |
| Ask again who leads | 120,000 questions a second in a storm | Not while the last is unanswered |
| Call a silent group down after 450 ms | 300 to 400 surveys in 12 s | 2 s more at 1,000 machines, 180 ms more at 300 |
| Move cold data from full machines | 200 MB a second to the one disk, for over half a minute | A rest between runs, which grows with the time of a sync |
| Move a busy edge | | Not while syncs take 100 ms. A heavy edge stays ten seconds |

The two seconds for a silent group went again, once surveys were [shared](disaster.md).

The roster's group paid a pass over the whole roster for each report of a missing machine. All the reports in one log entry now share one pass.

## Load

The standard workload at 50,000 operations a second gives most machines a request every few milliseconds, so nothing is batched, and the box does little but
wake threads. We tried making each machine take its turns on a beat (quiet, an empty tree, the second of two runs of 12 s):

| Data | Beat | Answered a second | Errors | Cores |
|---|---|---|---|---|
| in memory | none | 29,645 | 96,379 | 25 |
| in memory | 10 ms | 45,668, which was all of them | 0 | 17 |
| on the disk | none | 2,735 | 540,178 | 22 |
| on the disk | 15 ms | 8,566 | 436,203 | 23 |

So a machine that waits for a core longer than it runs, and that shares its host with many others, rations its turns (`server/src/runtime/ration.rs`). The runs on the
disk were made before the last rows of the table above, and with 6,000 clients rather than 2,000.

**What is still short.** With one disk for all, syncs are the limit: some 500 threads are always waiting for it. An insert at a quiet depot costs three syncs
of its own, and a split, a post and a move cost as many for each of their log entries. Sharing one log between the nodes of a box would cure that, and would
make the test say nothing about separate machines.

## Hops

We had put 1.19 hops down to the moves of cold data. On 200 processes they were 1.08 with all moves held, and 1.08 again with moves but no reads of old keys, so each was about half.
The simulator then showed what a move of an edge costs: a client dials only a machine that it has wanted for 6 of its last 32 requests, so each of the depot's clients had six forwarded.

| 250 simulated machines, 50 depots, three runs of 20 s after a preload | Hops | Of which old keys |
|---|---|---|
| As it was | 1.142 to 1.157 | 0.07 |
| A client that is told of a move wants the new leader as much as the old (`0095323`) | 1.084 to 1.090 | 0.07 |
| And a heavy edge stays ten seconds, whatever it came for (`f436632`) | 1.066 to 1.068 | 0.06 |

That load had lookups and no scans. On 60 machines, a better estimate of a new edge's rate, together with more patience for hot leaves, changed nothing, and was dropped.

On 1,000 processes the gain was as large, and not enough. We never had the box to ourselves, the nodes never got more than 21 cores, and no run kept up with its 50,000 a second. These are all the runs, each of
20 s after the preload, with the files in memory unless it says otherwise.

| Code | Cores that the nodes got | Served a second | Hops | Restarts from the root |
|---|---|---|---|---|
| As it was | 18, 19 | 24,400, 24,500 | 1.32, 1.34 | 0, 0 |
| With both changes | 15, 15 | 31,600, 29,400 | 1.14, 1.21 | 0, 0 |
| The same, on the disk | 15, 15 | 19,200, 18,400 | 1.17, 1.18 | 1, 0 |
| And cold moves paced by the cluster's size, which was dropped | 17, 18; 16 | 32,400, 21,900; 20,700 | 1.14, 1.19; 1.18 | 0, 2; 0 |
| And instead no move of a leaf with under 100 requests a second (`c8cc6f9`) | 19, 21; 18, 19 | 36,300, 35,900; 34,500, 27,800 | 1.15, 1.19; 1.14, 1.17 | 0, 0; 0, 1 |
| The same with unused copies let go after 10 s, on a far busier box | 9, 11 | 10,600, 15,500 | 1.41, 1.36 | 1,103, 800 |

Pacing the cold moves left 270 moves a second, since most were not cold. Logging them showed that 2,450 of 3,690 were of spots, mostly with under 20 requests a second. The floor for leaves left 1,590 to 1,870
of those, which therefore pass for edges. Whether the floor gains anything in hops, these runs are too noisy to say.

**The disk.** The device did 44,000 to 47,000 writes and 4,700 to 6,000 flushes a second, some of them for another cluster. Only about eight threads were waiting for it at a time, and the 24 cores were full.
So this time the limit was processor time, and syncs took their share of that. By arithmetic, the full load asks for up to 45,000 syncs a second for its inserts, and 19,000 for splits and posts. We did not reduce them.

**Idle after a load**, the nodes took 10 cores for the first 20 s and 8.4 for the next, with hardly a move left in the second. In another run they took 12, 9.2 and 6.1. A machine renews its copy of each level-1 node every second
until it has been unused for a minute. Letting those go after 10 s gave 6.3 and 5.6 cores, and a median of 34 envelopes a second where there had been 63. We did not keep it: the copies would be gone before a check of 1,000
machines could say whether they were fresh.
