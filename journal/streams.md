# Sending large things in pieces

**The problem.** An outside review showed four ways to outgrow the 16 MiB frame: a handoff of a leaf that had grown while its split was queued, a
snapshot's list of unchanged runs, a snapshot's sessions, and the answer to a page repair. The server logged a line and dropped the envelope, and the sender
tried again for ever. The repair also took both healthy peers to 3.5 GB, by the review's measure. We had met the class before, with sessions in a handoff, and had
answered with one more threshold ([bugs](bugs/unnumbered.md)).

## Options

These were weighed on paper. Only the last was built.

| Option | Why not, or why |
|---|---|
| Check a run's size when `LetGo` is applied | A cold leaf's size is an estimate that differs between replicas, so they would not agree |
| Cut every large envelope into fragments, and change nothing else | Everything would arrive. But a repair would still gather gigabytes, and a handoff would be one log entry of any size |
| Hand a run over in several steps, each with some of its keys | A run would be partly owned, which retiring a group and recovering from a lost one would both have to understand |
| Give snapshots, handoffs and repairs each a chunked message | Three retry protocols, and a chunk could never be smaller than a leaf |
| **One byte stream of items, pulled by the receiver** | A piece can have any size whatever the items are. So a transfer can slow down for a slow link, and the simulator can use pieces of 100 bytes |

Fragments were kept as the fourth user of the stream, for any envelope that is too large. That replaced four functions that estimated the sizes of messages.

## Decisions on the way

- **A handoff's pieces go into the receiver's log as they are.** Every replica decodes them, and ownership still changes in one entry. The first piece is pushed,
  so a small handoff takes the same messages and entries as before.
- **Sessions need no copy to go with a handoff.** They are read from the last position down. Forgetting only moves sessions down, so none is skipped, and merging one early is harmless.
  A snapshot does need a copy: a session from after its index would make the replica skip a write that it has yet to replay.
- **A snapshot reads a copy-on-write view** of the nodes. That costs a write one test of an empty list while no snapshot is open. The alternative was to send changed
  nodes in repeated passes, as live migration does, which needs a record of what changed and may never converge.
- **A repair follows the peer's leaves to the end of the wanted fences.** We first meant to answer with one leaf and let the replica ask again. At a busy right edge the damaged
  page would then be inherited by each new leaf faster than it was replaced.
- **The sender names the stream**, not the receiver. A late copy of a request opens a second stream, and the receiver must not join its bytes to the first's.
- **A pull brings up to eight pieces.** Our first version had one in flight, as the old snapshots did. But those counted only records towards a chunk, and a stream counts every byte.
  With pieces of 100 bytes and a latency of 4 ms, one snapshot then took 6 to 10 s, and simulator seed 244574 missed its deadline with four drains waiting in turn.
- **Windows are sized by queueing delay**, as in LEDBAT, and not by round trip. Otherwise a distant region would get the smallest windows.

## Results

The review's reproductions, in the development build on a busy machine: the four above pass. So do the two that were not the aim, a new disk behind a link of 100 Mbit/s
(17 s for the whole script), and the rebuilding of a replica of six million records in small leaves, which allows its peers no stall over 250 ms. We did not measure throughput.

Seeds now draw sizes too. Of the first 4,000, with one piece in flight, two failed, both by [merges that had nothing to do with sizes](bugs/unnumbered.md#interior-nodes-merged-and-split-for-ever).
In the last 3,400 of them a handoff was applied in part some 250,000 times, with 86 crashes at that moment, and 98,000 envelopes arrived in pieces. With that fix, eight pieces in
flight and survey reports in pages, 1,500 further seeds passed and reached every coverage point.

[The manual](../docs/design/load.md#messages) lists what still grows.

## The bound of every message at `e06e3247`

This survey was part of the manual. The sizes in `code` are fields of `Limits`.

| Stream | Its items | What the receiver does with them |
|---|---|---|
| Snapshot (`replica/snapshot/`) | A header; each changed node, or the late changes of a segment; each run of unchanged nodes; batches of sessions | Stages them on disk, and pauses while 16 MiB are unwritten or a write is queued |
| Handoff (`ops/tree/handoff/payload.rs`) | Each node of the run; batches of sessions; the forwarding fact | Logs each piece as one command, and pauses while two full windows are not yet applied. The last piece makes the run its own |
| Page repair (`replica/leaves/repair_transfer.rs`) | Each of the peer's leaves within the wanted fences | Uses a leaf once it has applied as much as the peer had. It pauses until then, and while 16 MiB are unwritten |
| Large envelope (`cluster/large_envelopes.rs`) | One envelope, with one message that is larger than a frame | Delivers it. At most 16 are under way to one machine |

The last row is what makes the bound hold by construction. Messages are packed into envelopes by their encoded size, and not by an estimate, so
a new kind of message arrives whatever its size. It is held whole in memory on both sides, so the tables below still matter.

The items are bounded in their turn:

| Item | Bound |
|---|---|
| A key; a value; a fact or a pair of fences | 1 KiB; 64 KiB; two keys |
| A leaf | 32 KiB or one record, plus the writes that overtake its split. Those are bounded by the leader's queue of 8 MiB (`queue_bytes`), unless the leaf cannot be read |
| An interior node | 512 facts, plus the posts that overtake its split |
| A batch of sessions | 64 KiB, plus one session. A client that never settles its writes can bring its own to about 510 KiB for each proxy that it uses |
| A snapshot's header | The membership, a hash for each of 512 terms and for each that an absent member has missed, 512 forwarding facts, two counters for each other group, the open handoffs, and the roster in its own group. It includes what has been logged of an incoming handoff |

### Between machines

| Message | Bound |
|---|---|
| Challenge, echo, refusal of a twin, hail, farewell, who leads, outlook, the roster's edition, a pull | A few numbers |
| A comparison of rosters' histories | One number for each run of a recovery that the cluster has had |
| Pulse | One standing for each group that the two machines share |
| Vitals | A few numbers, with each pulse |
| Raft's votes, heartbeats and replies; read rounds | A few numbers |
| Raft's append | Half a frame, or one entry if that is larger |
| Rejoin report | The memberships that are applied or in the log |
| Incarnations | One entry for each machine that has ever claimed one in the group |
| A piece of a snapshot, a handoff or a repair | `piece_bytes` |
| A request for a repair | 512 pairs of fences. A replica has one request open |
| A handoff's offer, acceptance and receipt; closing and cleared | At most one pair of fences |
| Query | One client operation, one fact, one change of the roster, or a post of 256 facts (`facts_a_post`) |
| Answer | One value, one page of rows, two facts, or the rest of a post |
| Relay of news | Runs that fill half a frame. A machine gathers at most 256 in a tick |
| A request for digests or for runs | At most one pair of fences |
| Digests of copies | At most 128 pairs of fences with a digest each, and it ends with the one that reaches half a frame |
| A page of runs | 1,024 runs, and it ends with the one that reaches half a frame |
| A survey's inquiry, finding, call and reminder | At most one pair of fences, and the machines on its way |
| A survey's report | A page of extents that fills 32 KiB, and two counters for each other group. The surveyor asks for each further page |
| The audit trail | One entry, 256 digests, or 32 KiB of entries and one bucket more, which is a 256th of the trail |
| Gossip | An address, a digest and 32 reports of load, and the sender's own |
| A group's demand, and the planner's orders for it | One key for each of its hot leaves, the edges that are arriving, and at most 512 other edges |
| Petitions | Two for each machine |
| Amendment of the roster | 1,024 changed entries, and the settings, in which revoked names take at most 64 KiB |
| Roster | About 80 bytes for each machine, those 1,024 changes, and the settings. Also up to 500 bytes for each group that was removed lately, of which it remembers two for each machine and 64 more. An amendment has the new ones |

### In the log

| What | Bound |
|---|---|
| Write, clear, cut, merge, expiry, relink, let go, arrived, emptying of leaves in a handoff, forget | One record, or a few keys |
| A clear that cuts no leaf | Keys that fill 4 KiB |
| Split | Cuts that fill `piece_bytes`. A leaf that needs more is split again |
| Post, and the record that it was delivered | 256 facts |
| A piece of a handoff | `piece_bytes` |
| Seal | One counter for each group that gave to this one |
| A change of the roster | One operator's request, which is at most 1 MiB |
| A recovery's fence; its adoption of nodes | A list of groups; nodes that fill `piece_bytes` |
| An entry | Commands gather up to 256 KiB (`entry_bytes`), and the last may go beyond that |
| A leader's entries that are not yet applied | It refuses requests beyond 8 MiB (`queue_bytes`) |
| A batch of the machine's log | What arrived between two polls. Leaders refuse requests while 32 MiB are not yet synced, or half of the next row's bound if that is less. Followers drop appends once that has lasted, unless a new leader needs them to commit its first entry. In any case, a follower drops a group's appends while 8 MiB of that group's commands are not yet synced |
| The log that no durable checkpoint covers | The same happens beyond a third of the cache's size and 200 MiB, and at the latest beyond 256 MiB (`backlog_bytes`). It is 32 MiB while the machine is short of memory: from when all but its cache takes 136 MiB and three quarters of the cache's size, which is 64 MiB before the cache has given way as far as it can. A start keeps only this part of the log's file in memory |

### To clients and operators' tools

A machine takes frames of up to 1 MiB from a client. A client takes up to 16 MiB.

| Reply | Bound |
|---|---|
| A value | 64 KiB |
| A page of a scan | 10,000 rows, and it ends with the row that reaches 256 KiB |
| A route, a path or a failure | A few facts and addresses |
| A gRPC batch | Below gRPC's 4 MiB. A lookup that does not fit is answered with a failure that says so |
| A page of nodes | 1,024 nodes, and it ends with the node that reaches `frame_bytes` |
| A summary of nodes | What is begun in 250 ms, and it ends with the node that reaches `frame_bytes` |
| Digests of runs | 128 |
| A page of copies | 1,024 runs, and it ends with the run that reaches `frame_bytes` |
| A page of extents | 32 pairs of fences |
| A recovery's page of facts or of leaves | It ends when it reaches `piece_bytes` |
| Status | For each replica, counters, a few examples, and 16 KiB of the ranges that it has stranded |
| The revoked names, for a proxy | 64 KiB, and only if the machine's edition of the roster is not the one that the proxy was given last |
| The roster, and the machines that wait to join | One entry for each machine and group |
