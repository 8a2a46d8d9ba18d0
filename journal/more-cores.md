# A node that uses more than one protocol thread

**Status: a design. Nothing here is built,** and `node --shards` does not exist.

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
| Apply followers' entries on a second thread, while the first polls the leaders. The two borrow different replicas, so it needs no lock, and the simulator can run them in turn | 1.27 times, if both halves of every turn were equally long | No. A turn is half a millisecond, and would wait for a second core in each |
| Serve confirmed reads on the I/O threads | 1.4 times | No. Nine reads in ten are of leaves that are still being written, and a read also changes the cache |
| Divide one `Machine`'s replicas among threads | The number of groups, which is six | No. `Env` shares the log, the cache and the peers among them all, so this ends as the next row |
| **Several whole `Machine`s in one process** | Six processes served 1.25 times as much as three on 8 cores, and fifteen 1.5 times as much on 18, at `53923e61` | The one to build, for few large hosts |
| **Followers serve the reads of one busy depot** | The leader keeps all its writes and a third of its reads, which is about two thirds of its work | It exists (`cluster/load/offload.rs`), and is the only row that helps a single depot |

## How shards would fit the runtime

The runtime already has the seams. A `RoomSet` is served by any thread, `Clients::wait` is the only place where one sleeps, and a reply finds its connection by `ClientId` alone.

1. **A shard is a `Member` with a thread, a folder `shard-N`, a log, a mark and a watermark.** The door, the rooms, the I/O threads, the certificate and the memory gauge stay one for the process.
2. **Clients see only nodes.** Routes name the node's address and a group. No two replicas of a group lie in one node, so the group names the shard. A room looks it up in a table that the shards publish, and posts the request to that shard's mailbox.
   A request with no group goes to the shard of its room, which searches. So a scanner makes one handshake, and no client changes.
3. **With several shards the rooms are always lent,** since a connection's requests go to any of them. `IoThread` then has a batch of replies for each shard, and `Shared` a queue for each.
4. **Peers dial the node, and `PeerHello::to` already names the machine.** The door hands the caller to that shard. Shards of one node can use loopback at first.
5. **The roster must learn of nodes,** in format 8: a tagged field gives each further shard the `MachineId` of the first. This is the large part.
   `Roster::machine_at` becomes the first shard, and only that one is an elector. Distinct nodes become a hard rule of founding, repair, growth and drain. `drain`, `vouch`, `fork` and `status` act on all of a node's shards, and repair counts nodes when it looks for an outage.
6. **The simulator needs one more fault,** which stops all the shards of a node at once.

Step 5 touches every proof about identity, and should come first, with one shard to each process, so that the simulator checks it before any thread is added.
