# Sending large things in pieces

**The problem.** An outside review showed four ways to outgrow the 16 MiB frame: a handoff of a leaf that had grown while its split was queued, a
snapshot's list of unchanged runs, a snapshot's sessions, and the answer to a page repair. The server logged a line and dropped the envelope, and the sender
tried again for ever. The repair also took both healthy peers to 3.5 GB, by the review's measure. We had met the class before, with sessions in a handoff, and had
answered with one more threshold ([bugs](bugs.md)).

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

Seeds now draw sizes too. Of the first 4,000, with one piece in flight, two failed, both by [merges that had nothing to do with sizes](bugs.md#interior-nodes-merged-and-split-for-ever).
In the last 3,400 of them a handoff was applied in part some 250,000 times, with 86 crashes at that moment, and 98,000 envelopes arrived in pieces. With that fix, eight pieces in
flight and survey reports in pages, 1,500 further seeds passed and reached every coverage point.

[docs/design/bounds.md](../docs/design/bounds.md) lists what still grows.
