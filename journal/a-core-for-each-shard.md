# A core for each shard

## The problem

At their peak, three nodes on 8 cores have three full threads and [a third of their time idle](where-the-time-goes.md#three-nodes-on-one-computer). [Two shards each](more-cores.md) serve more, but had worse tails, and cost scanners that connect directly.

These runs are of `62ea5b78` on an idle EPYC, with no time stolen. Each is one run of 7 s on a new cluster. Threads were pinned from outside: each shard's to a core, and all others to the two that were left.

| Load | Shards | Medians: lookup; insert, ms | p99 of each second, ms | CPU, µs |
|---|---|---|---|---|
| 900,000/s, pipelined | 1 | 6.9; 9.7 | 58, 17, 13, 16, 25, 21, 33 | 6.9 |
| | 2 | 3.3; 5.7 | 323, 173, 9.5, 8.4, 7.5, 7.4, 8.8 | 7.7 |
| | 2, pinned | 2.5; 5.0 | 81, 32, 6.7, 7.4, 6.9, 7.1, 6.8 | 7.7 |
| 170,000/s from 9,000 scanners with TLS | 1 | 3.5; 6.1 | 107, 37, 11, 11, 8.8, 8.2, 7.3 | 40 |
| | 2 | 14; 14 | 254, 92, 69, 66, 47, 7.7, 6.5 | 41 |
| | 2, pinned | 2.8; 5.2 | 56, 45, 11, 16, 43, 54, 10 | 42 |
| | 2, with an I/O thread each | 4.4; 6.8 | 146, 61, 13, 15, 14, 22, 15 | 41 |
| | 3 | 12; 14 | 265, 160, 86, 120, 28, 15, 15 | 43 |

Two pinned shards peaked at 1,460,000 a second, and one unpinned at 1,060,000. A second's p99 is the groups' mean, weighted by their requests.

## What we built

Only the last row is in the product. [The patch](patches/a-core-for-each-shard.patch) has the rest, and three shards for every four cores as the default.

| Question | Choice, and why |
|---|---|
| When is a shard pinned? | While it is busy and has no I/O threads. Pinning a thread that has them [ruined a crowd](following-the-bottleneck.md), and an idle node gains nothing |
| Does the node have its cores to itself? | It cannot know, so it tries. Nodes on one computer claim cores by locking files beside their marks, and leave a quarter of them unclaimed. A shard that waits for its core for 15% of half a second has a neighbour that claims nothing, and the node then pins nothing for 30 s |
| Who keeps the other threads away? | One thread, which sleeps unless a shard is busy. New threads inherit their parent's core, so it sets all of them twenty times a second |
| How does a scanner reach its shard with one handshake? | After six requests in a row for another shard, the idle connection moves there with its TLS state. Routes need not name shards |
| Who gets I/O threads? | Busy shards share the cores that idle ones leave, so one busy group can have four. Before, each shard had a fixed part |
| Who gets the cache? | A shard borrows what the others leave of their limits. The sum of the limits is unchanged, so the bound on memory is too |

## What it did

These runs are of one sitting on an idle EPYC, with next to no time stolen. *Built* is the design above without link-time optimisation, with two shards on 8 cores and four on 18. *Guided* is that with [a profile](#guided-builds) and cheaper cold reads.
Both write [the log and the watermark at once](one-wait-for-the-disk.md). **Each is one run,** of 5 or 8 s unless it says otherwise, and no answer was wrong. Two earlier sittings had up to four of the 8 cores stolen, and are left out.

| 170,000/s from 9,000 scanners with TLS | Failed | Median lookup, ms | p99 of each second, ms |
|---|---|---|---|
| `49cb1986`, with one shard | 0 | 3.7 | 111, 77, 43, 15, 8.1, 8.6, 6.7, 6.6 |
| Guided, with one shard | 0 | 3.1 | 104, 37, 19, 8.6, 6.6, 6.6, 7.2, 6.7 |
| Built | **91,884** | 220 | 275, 155, 88, 80, 80, 79, 74, 73 |
| Guided | **61,969** | 31 | 144, 207, 91, 78, 65, 60, 51, 38 |
| Built, but no connection moves | 0 | 6.7 | 186, 195, 59, 55, 28, 12, 14, 12 |

| Pipelined | `49cb1986` | Built | Guided |
|---|---|---|---|
| The peak on 8 cores in the last half of the run, thousands/s | 1,176 | 1,210 | 1,365 |
| One depot's peak on 18 cores | 685 | | 660 |
| 900,000/s: median lookup pinned; not pinned, ms | | 14; 7.3 | 3.2; not run |

For 130 s at 900,000/s, the guided build had these p99s in each 10 s: 72, 18, 16, 14, 15, 15, 26, 23, 54, 224, 146, 136 and 377 ms. None failed, and memory peaked at 1,263 of its 1,280 MiB.
An operation cost 8.5 µs, which left 0.3 of the 8 cores idle. The disk's threads used 1.7 cores of the two that they had, and nine of them were waiting for one on average.

- **Moving connections was a wrong guess.** We wanted to save the hand-over between threads. But a scanner's socket costs several times what its request does, and dealing sockets in turn is what spreads that cost. After the moves, the busiest shard was full while the six used four cores between them.
  The planner then moved more edges, and scanners dialled 18,000 times where they had dialled 6,000 to 10,000.
- **Pinning showed no gain once the node did it.** With scanners the shards waited for cores as if unpinned, so they had given theirs up. We think that a node with no pinned shard ran its handshakes there. In the long run, the two cores that were left were too few.
- **I/O threads for the cores of idle shards did nothing for one depot.** The other shards serve pipelined sockets, so they are not idle. That rule also left the default number of shards with no I/O threads where they had had one each.
- **Two shards stay worse than one for scanners,** so the default is unchanged.

## What stands in the way

| Aim | The measurement | The next design |
|---|---|---|
| 900,000/s within 10 ms for minutes | At 8.5 µs, that is all 8 cores. It is 7.7 before reads go cold, and 4.8 at the peak, where batches are large | Less work for each turn. No function but `memmove` has 3% of the profile, so encoding replies straight from the leaf cannot give more than about a tenth. We did not build it |
| The first seconds | Every run's first second has a p99 of 56 ms or more, which decides its first 10 s. A scattered preload of 4 million had 17 and 26 in its first two seconds | Deal each depot's last leaf by the depot's size when a bulk load ends |
| Scanners with several shards | One shard's I/O threads are a pool, and shards' threads are not | Give the sockets to one pool for the node, and only pipelined ones to the shards |
| One depot | Its group's threads were 90% busy while over half of the cores idled, and a fifth of its requests were forwarded | Serve reads from a lent leaf on other threads. We did not build it |

## Guided builds

`tools/release/build-guided` records a profile under the standard workload, an import, a backup and a check, and builds again with it. With one shard, the same source peaked at 942,000 a second without the profile and 1,128,000 with it, in one pair of runs. Earlier pairs used 2 to 16% less processor time.
`49cb1986` served 1,075,000 in that sitting. It had link-time optimisation, which is worth about 4%, so **the unguided build may have become slower than the release.** That needs more runs, with the profile `dist`.
We ran it only with the profile `release`. The packages were not built that way [until later](fewer-moves.md#guided-builds).
