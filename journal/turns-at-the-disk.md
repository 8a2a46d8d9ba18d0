# The shards' logs take turns

## The problem

Two shards a node peak a quarter higher than one on 8 cores, but cost more below the peak, and are [far worse for scanners](a-core-for-each-shard.md). By thread, the largest difference was in the logs.
A commit takes about 180 µs of processor time in the log's thread and the watermark's, however little it carries, and a busy log commits without a pause. So six logs used a core where three used half of one, and they slowed one another at the disk.

## Options

| Option | Verdict |
|---|---|
| One log for the node | It would halve the commits. But each shard has its own mark, proofs and folder, so it changes how a lost shard is judged. Not built |
| A least time between commits | It helped scanners the most. But it would also delay a few clients that each wait for an answer, on a disk that needs no pause |
| **A log waits until the commits that began before its own have ended,** for at most 1 ms | Chosen. A node with one shard, or with one busy shard, never waits. A frame of 64 KiB does not wait either |

## Figures

Three nodes of two shards on 8 cores of a quiet EPYC, with a guided build that had [switches](patches/turns-and-beats.patch). Each figure is one run of 6 s, and no request failed. A second's p99 is the groups' mean, and the first second is left out.

| 900,000/s, pipelined | Medians: lookup; insert, ms | p99 of each second, ms | Log and watermark, µs an operation | All threads |
|---|---|---|---|---|
| At once | 3.4; 6.0 and 4.3; 6.6 | 15 to 23, and 18 to 24 | 1.25, 1.24 | 7.5, 7.6 |
| **In turns** | 2.8; 5.3 both times | 9 to 18, and 11 to 15 | 1.08, 1.06 | 7.7, 7.6 |
| In turns, and a machine's turns begin at least 0.6 ms apart and may do more | 3.5; 5.9 | 8.5 to 11 | 1.10 | 7.3 |
| One shard | 4.8; 7.1 | 12 to 23 | 0.84 | 6.8 |

| 170,000/s from 9,000 scanners with TLS | Median insert, ms | p99 of each second, ms | Log and watermark, µs | All threads |
|---|---|---|---|---|
| One shard | 5.6 | 9 to 10 | 4.6 | 35 |
| Two, at once | 19 | 75 to 106 | 6.6 | 41 |
| Two, in turns | 29, 7.2 | 79 to 113, and 50 to 90 | 5.9, 5.9 | 39, 37 |
| In turns, and a machine's turns 1 ms apart | 8.8 | 24 to 76 | 5.8 | 38 |
| At once, but commits 2 ms apart | 6.9 | 16 to 33 | 4.8 | 39 |

So turns take a third off the pipelined tail. We had expected them to halve the logs' cost, and they took a seventh off it, which the machines' threads spent on shorter turns.
**They do not make two shards fit for scanners, so three nodes on 8 cores still get one each.** With two, the planner also went on moving edges, 20 to 35 times in a run against none, and the nodes made more handshakes.
The row with a beat changed four settings at once, in one run, so it is not in the product. It is the first thing to repeat.
