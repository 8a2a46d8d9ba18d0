# A node that uses more than one protocol thread

`node --shards N` runs N whole machines in one process.

## The problem

One thread runs a node's `Machine`, and [at the pipelined peak](short-turns.md) it is the limit. More cores give a node more I/O threads, and nothing else.
This is where that thread's time went at `c118a7c9`, in one profile of three saturated nodes on a busy machine, with the sockets lent:

| Part | Share |
|---|---|
| Serving confirmed reads | 29% |
| Applying entries, of which two thirds are as a follower | 32% |
| Taking in requests | 11% |
| System calls | 5% |
| Gathering checkpoints | 3% |
| The rest, mostly moving replies and Raft's messages | 20% |

## Options

| Option | The most that it gives | Verdict |
|---|---|---|
| Apply followers' entries on a second thread, while the first polls the leaders. The two borrow different replicas, so it needs no lock, and the simulator can run them in turn | 1.27 times, if both halves of every turn were equally long | No. A turn is half a millisecond, and would wait for a second core in each. It was [built later](second-thread.md) |
| Serve confirmed reads on the I/O threads | 1.4 times | No. Nine reads in ten are of leaves that are still being written, and a read also changes the cache |
| Divide one `Machine`'s replicas among threads | The number of groups, which is six | No. `Env` shares the log, the cache and the peers among them all, so this ends as the next row |
| **Several whole `Machine`s in one process** | Six processes served 1.25 times as much as three on 8 cores, and fifteen 1.5 times as much on 18, at `53923e61` | Built, for few large hosts |
| **Followers serve the reads of one busy depot** | The leader keeps all its writes and a third of its reads, which is about two thirds of its work | It exists (`cluster/load/offload.rs`), and is the only row that helps a single depot |

## The design, and what it replaced

| Question | The first plan | What was built, and why |
|---|---|---|
| How the roster knows a node | A tagged field with the first shard's number | **The address.** Shard K is `HOST:PORT/K`. Admission, recovery, `fork`, the census and `check` all find machines by address, so they needed next to no change, and no stored type changed |
| How a shard enters a cluster | Each waits and applies as a node does | **The first shard asks the roster for it,** and starts every shard that is listed or has a folder. A further shard never waits. A lost folder is then an identity with an empty disk, which was a known case. If the first shard's files are lost, its identity is made again from another's roster |
| Who serves the sockets | Always the I/O threads | **Each shard has rooms of its own,** and passes on what is not for it. Replies go to a mailbox of the room, which wakes whichever thread has that. Lending uses the same mailbox |
| A connection for each shard, for pipelined clients | | Not built. On six busy cores, 3 nodes of 2 shards took 5.6 µs an operation and served 690,000 a second, and 6 processes took 5.8 and served 654,000. With no I/O threads those were 5.3 and 5.7 µs. So passing requests between threads costs no more than the further sockets would |
| Fewer shards after a restart | Drain the surplus | **The node keeps them,** and says so. On three nodes a seat could only move within its node, and both replicas would vote for a while. For the same reason, shards that are added to three nodes in turn get even leads but uneven seats |

The first shard's files are the commit point of whatever the whole node does. A drained node says farewell once all its shards are empty, and a node enters a fork once all have agreed.

## Measurements

Three nodes on a quiet machine of 32 cores, at `50cdc405`, built with 16 codegen units. The generator was that build's in every row, on 14 other cores. Each row is **one run** of 7 s on a new cluster with a million records and no warm-up,
so the tails include the first placement. No answer was wrong. *None* is `RIGHTLINK_IO_THREADS=0`, and otherwise each shard could lend its sockets to four threads.

| Cores, offered | Shards | I/O threads | Served, thousands | Times `53923e61` | CPU, µs |
|---|---|---|---|---|---|
| 8, 1,300,000 | `53923e61` | | 814 | | 6.5 |
| 8, 1,800,000 | 1 | | 1,020 | 1.25 | 4.9 |
| | 2 | | 1,285 | 1.58 | 5.8 |
| | **2** | **none** | **1,332** | **1.64** | 4.9 |
| | 3 | up to four; none | 1,140; 1,166 | 1.40; 1.43 | 6.4 |
| 18, 1,300,000 | `53923e61` | | 845 | | 6.3 |
| 18, 2,800,000 | 2 | | 1,584 | 1.87 | 6.3 |
| | 4 | up to four; none | 1,605; 1,565 | 1.90; 1.85 | 9.0; 8.2 |
| | 6 | | 1,608 | 1.90 | 9.2 |
| | 5, pinned | none | 1,103 | 1.31 | 9.8 |

So shards by themselves gain 1.31 times on 8 cores. On 18, three different numbers of them end at the same 1,600,000, and the protocol threads of four shards were not all busy. The limit there is something else, which we did not find.
The host withheld 83 processor-seconds during those five runs, and the generator was making 2,800,000 requests a second on 14 cores, so either may be it.

| Cores, offered | Shards | I/O threads | Median, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| 8, 300,000 | 1; 2 | | 1.9; 3.1 | 4.7; 11 | 17; 22 |
| 8, 900,000 | 1; 2 | | 9.0; 15 | 40; 213 | 6.5; 7.4 |
| | 2 | none | 5.8 | 479 | 7.4 |
| | 2, pinned | none | 4.7 | 553 | 7.6 |
| 18, 900,000 | 4 | | 5.0 | 158 | 17 |
| 8, 150,000 from 9,000 scanners with TLS | 1; 2 | | 4.8; 138 | 73; 4,784, and 8,592 failed | 42; 51 |

- **A wrong guess: that each shard could lend its sockets as a node does.** A thread looks busy long before it is saturated, so all lent at once, and two shards were worse than one at every rate below the peak. Their threads waited for a core for a third of the time, and with scanners for 70%.
  Now shards get I/O threads only for the cores that their own threads leave, which on 8 cores among three nodes is none. On a busy machine, 4,000 scanners with TLS at 100,000 a second then had a median of 7.1 ms and a p99 of 32 on two shards, against 17 and 303 on one.
- **Pinning is not built.** It took a fifth off the median on 8 cores, did nothing for the tail, and lost 30% of the peak on 18. Those runs pinned only the protocol threads, from outside.

### A second sitting

This was at `708c557a`, with I/O threads only for spare cores, and otherwise as above. Runs took 8 s, and those at 900,000 took 20 s. Each figure is one run. No answer was wrong.

| Cores, offered | `53923e61`, offered 1,100,000 | One shard | The default: 2 on 8 cores, 4 on 18 | Three shards |
|---|---|---|---|---|
| 8, 1,700,000: thousands served | 784, 847 | 1,181 | 1,259, 1,287 | |
| 18, 2,200,000: thousands served | 763, 843 | | 1,744, 1,726 | **1,875** |
| 8, 500,000: median; p99, ms | | 2.4; 5.8 | 2.3; 9.0 | |
| 8, 900,000: median; p99 of each 10 s | | 6.8; 340, 20 | 4.3; 159, **1,098** | |
| 8, 100,000 from 9,000 scanners with TLS | | 3.7; 50 | 3.8; 71 | |
| 8, 150,000 from those | | 4.9; 103 | 6.9; 897 | |
| 18, 850,000 on one depot | | 3.4; 11, at 7.7 µs | 4.4; 112, at 14.5 µs | |

**The default is too high.** One shard had become faster since the first sitting, so two now gain only 8% at the peak on 8 cores, and have worse tails under every load but the first 10 s at 900,000. On 18 cores, three beat four.
So the default is now one shard for every two cores, which is 1 and 3 here. The stall of a second in the later half of the run at 900,000 is not explained.
The nodes had reached 1,214 MiB by then, which is where the cache must give way, so look there first.

## Memory

Each shard answers for its own cache and an equal part of all other memory. If its part of the cache is too small to give way to its buffers, those shrink too. These are the peaks of three nodes with `--cache-mb 64`, whose bound is 320 MiB,
in 12 to 14 s of overload on a busy machine:

| What shrinks | 1 shard | 4 | 8 |
|---|---|---|---|
| Log tails, checkpoints and sessions | 249 | 309 | **376** |
| Also the least backlog of the log, leaders' queues and the values in searches | | 283 | 305 |

The second row served only about half to two thirds as much. Most of that seems to have been the machine: in turns, four shards served 556,000 and 433,000 without the change and 504,000 with it. Under the default number of shards no buffer shrinks.
The 16 MiB of large values that wait with leaders are still for each shard.

## What is left

- Clients keep a machine's wish for follower reads by its address, so the other shards' replies overwrite that of a busy one.

## The default

`init` gives one shard for every two cores of a node's share of its host. In the sittings above it gave three for every four, which is 2 and 4. On 8 cores, three shards lost 12% against two, since the logs' threads need cores too.
Each needs 256 MiB of the cache, so the small nodes of tests keep one. A cluster gets at most 32 in all, so 17 nodes or more have one each. That bound is reasoned and not measured: the busiest depot limits a cluster to about six times what one group serves.

The repository's tests set `RIGHTLINK_SHARDS=1`, so that they do not depend on the computer's cores.

## What checks it

A tenth of the simulator's seeds run one more cluster, of up to five nodes with two or three shards, with dice of its own. Faults strike whole nodes and single shards, and every replica's voters and learners must be in different nodes.
`rightlink-torture --shards N` and `processes/shards.rs` cover the threads and the folders.

The simulator found one fault. Further shards asked to become electors, the roster ignored them, and they asked again four times a second for ever. Some hundreds of runs passed all the same, because the log was quiet for long enough between those entries.

### Replaced tests

- After an incident that loses two disks, a cluster with shards now has its operator save unsalvaged replicas, as `status` says to. In seed 8554 another shard of a dead node came back with writes that the recovery had not read. It rightly kept them, and the run demanded that they be gone.
- The bound on replies between threads is now 64 MiB for a node, where it was 32 MiB for each of up to four I/O threads. Its unit test moved to `dispatch.rs` with that number.
