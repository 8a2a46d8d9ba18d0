# A copy that resumes

## The problem

With a month of scans a machine holds 500 GB, and a group 83 GB. A replica was filled by one snapshot, and measurements of `53923e61` showed four faults of that.

- It ran at a constant 40 MiB/s, so a wiped disk would take 3.4 hours. Lifting the constant gave 380 MB/s with files in memory, and raised clients' p99 3.6 times.
- It began again after any interruption. A pause of 4 s made 1,110 MB be sent for 680.
- It was installed in one turn, which took 2.0 s with 3 million leaves. Dropping a replica was one turn too.
- The leader kept a view and the log for as long as it lasted, and it keeps at most 128 MB of log.

## Options

[The manual](../docs/design/replication.md#copying-a-group) has the design. Only the chosen ones were built; the others were argued.

| To resume | Verdict |
|---|---|
| Resume the snapshot's stream at an offset | The view dies with its leader's term, no second source has it, and it pins pages for the whole copy |
| Log an entry at which every replica keeps a view | It needs durable views, and the log from then on |
| **Passes over live nodes, and a small snapshot at the end** | Chosen. Every node already knew the entry that last changed it. Sources keep nothing, and format 7 is the same code without the passes |

| To use two sources | Verdict |
|---|---|
| Divide the keys into ranges | The receiver does not know where the data lies, and a slow source needs its ranges taken away |
| **One ascends, and the other descends** | Chosen. It balances itself, and progress is two keys. It cannot use a third source |

| To install in steps | Verdict |
|---|---|
| Copy over the old nodes | The simplest, but the old state may be the last copy, and a recovery must find it whole |
| Build a second tree, and swap | Every short absence would cost as much as the whole tree |
| **Stage the changes, commit, and roll forward** | Chosen. Each row is written twice, and no page is |

| To save progress | Verdict |
|---|---|
| In ordinary checkpoints | Five seconds are 1.5 GB |
| A checkpoint after every 16 MiB | Twenty a second, each with every busy leaf and all sessions |
| **A write of the copy's rows alone** | Chosen. The first must be a checkpoint, so that the state on which the copy builds is on disk |

The pace compares waits during copying with waits during short rests. A baseline from before the copy would not do: a failure raises latency by itself, and the rate would stay at its floor.

## Measurements

`tools/measure/repair`, on an idle machine with 32 EPYC cores. All nodes shared one disk, which took 2 GB from `dd` at 300 MB/s. Each row is one run. No request failed, and no answer was wrong.
Times run from the start of the node until `status` shows three copies, and include the interruption.

In the first version, waits were allowed to grow by 30%, a whole window was decoded at once, and a step had 256 nodes.

| Run | Copied | Time | Sent beyond the data | p99 before, and in the first 10 s | Longest turn |
|---|---|---|---|---|---|
| A wiped disk of three, at half the peak (329,000 a second) | 3,344 MB | 19.6 s, 170 MB/s | | 9.7 and 19.8 ms | 34 ms |
| A dead machine of nine, at half the peak (550,000) | 2,351 MB | 9.4 s, 251 MB/s | | 49 and 34 ms | 28 ms |
| No load; the receiver is paused for 4 s | 3,743 MB | 18.6 s | 37 MB | | 25 ms |
| No load; the receiver is killed | 3,743 MB | 15.2 s | 71 MB | | 18 ms |
| No load; a source is killed | 3,743 MB | 15.3 s | 29 MB | | 22 ms |
| 3 million records with `--leaf-records 2`, at 20,000 a second | 408 MB | 46 s | | 4.8 and 12.8 ms | **91 ms** |

The bytes sent are those of the loopback device, so about 29 MB of each figure are probably headers and `status`. The build had 16 codegen units. The old build was not run there.

The second version allowed 15%, had steps of 128 nodes, and staged one piece of a stream in each turn. **Its runs were much worse,** but that machine's host was contended: its cores waited 185 to 1,430 s for the host's, against 0.4 to 9 s before.
The run with nine machines did not end in its 175 s. So these figures neither confirm the change nor refute it.

| Run | Copied | Time | Sent beyond the data | p99 before, and in the first 10 s | Longest turn |
|---|---|---|---|---|---|
| A wiped disk, at 317,000 a second | 3,541 MB | 42.7 s, 82 MB/s | | 19 and 176 ms | 63 ms |
| The receiver is paused | 3,951 MB | 40.6 s | 48 MB | | 32 ms |
| `--leaf-records 2` | 432 MB | 80 s | | 27 and 38 ms | 87 ms |

One piece a turn was a suspect, so a turn now stages 128 nodes, of however many pieces. On an overloaded machine, two pairs of runs gave 58 against 175 MB/s, and 53 against 53. A third pair gave no result.
Millions of tiny leaves are copied more slowly than before, when 3 million took 18 s under a lighter load. The rows are written twice, and the install is paced.

### The present version, on an idle machine

One run each, with 32 EPYC cores and one disk for all nodes, which took 2 GB from `dd` at 2.4 GB/s. No request failed in the runs that gave a report.

| Run | Copied | Time | p99 before, and in the first 10 s | Longest turn |
|---|---|---|---|---|
| A wiped disk, at half the peak (339,000 a second) | 3,544 MB | 24.6 s, **144 MB/s** | 9.8 and 11.5 ms | 28 ms |
| No load; the receiver is killed. 73 MB were sent beyond the data, with headers and `status` | 3,978 MB | 17.7 s, 224 MB/s | | 26 ms |
| A dead machine of nine, at 572,000 a second | 1,814 MB | 9.9 s, **183 MB/s** | 2,245 and 48 ms | 44 ms |

So 300 MB/s is missed. We suspected the pace, which allows waits to grow by 15%, and the store, which syncs after every 256 KiB of pages. Both were then varied, in a build without link-time optimisation:

| Waits may grow by | Sync after | A wiped disk, at 330,000 a second | p99 before, and in the first 10 s |
|---|---|---|---|
| 60% | 256 KiB | 156 MB/s | 107 and 86 ms |
| 60% | 2 MiB | 185 MB/s | 31 and 45 ms |
| 200% | 1 MiB | 212 MB/s | 42 and 86 ms |

These had no warm-up, so their p99s say little. With 60% and 1 MiB, a dead machine was repaired at 247 MB/s under 450,000 a second. Three million tiny leaves, before there were segments and with files in memory,
took 54 s, with turns of up to **61 ms** and a p99 of 8.7 and then 22.8 ms. Neither setting reaches the target, and both cost latency, so neither was kept.
By reading, the next limit is the receiver's one store thread, which compresses, writes and syncs in turn. It was not profiled.

## What went wrong

- The first version stopped pulling only when 16 MiB of pages were unwritten. In the simulator, whose leaves are small, the writes of progress queued up, and a crash lost half of the copy. It now also stops while any write is queued.
- Timers around each step showed two causes of the long turns with tiny leaves. The receiver decoded twelve windows of 5,000 leaves in one turn, and now decodes a piece only when it needs one.
  The other is no part of a copy: an ordinary checkpoint of a source took up to 77 ms on a busy machine.
- On the overloaded machine, many refills had one turn of about 200 ms. It is the one in which the empty node joins and creates its files, before it has a replica.
- A gap was at first to be staged only where the old state had nodes. But the old state can still apply entries, and so gain a node there. This was found by reading.
