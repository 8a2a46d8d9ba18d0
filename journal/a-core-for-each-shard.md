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

## The design

| Question | Choice, and why |
|---|---|
| When is a shard pinned? | While it is busy and has no I/O threads. Pinning a thread that has them [ruined a crowd](following-the-bottleneck.md), and an idle node gains nothing |
| Does the node have its cores to itself? | It cannot know, so it tries. Nodes on one computer claim cores by locking files beside their marks, and leave a quarter of them unclaimed. A shard that waits for its core for 15% of half a second has a neighbour that claims nothing, and the node then pins nothing for 30 s |
| Who keeps the other threads away? | One thread, which sleeps unless a shard is busy. New threads inherit their parent's core, so it sets all of them twenty times a second |
| How does a scanner reach its shard with one handshake? | After six requests in a row for another shard, the idle connection moves there with its TLS state. Routes need not name shards |
| Who gets I/O threads? | Busy shards share the cores that idle ones leave, so one busy group can have four. Before, each shard had a fixed part |
| Who gets the cache? | A shard borrows what the others leave of their limits. The sum of the limits is unchanged, so the bound on memory is too |
