# The change feed

## The problem

In a trial, a route planner that polled a depot "since time T" missed 141 of 2,395 scans, because uploads arrive late.

## The options

Only the last was built. The others were rejected on paper.

| | Verdict |
|---|---|
| Tail each group's log | A checkpoint releases the log within seconds, and a replica that took a snapshot never had it |
| An outbox for each reader | It grows for as long as its reader is away |
| Tombstones for deleted keys | They must outlast the slowest reader, whom the cluster does not know |
| **A scan that filters by [revision](revisions.md)** | The cluster keeps nothing for a reader. It cannot give overwritten values, and one delete resends its leaf |

## The design

A page covers some neighbouring keys of one group at one moment, and gives that group's counter plus one. Every later change of those keys has at least that revision, in any group, since a handoff carries the counter.
A leaf whose newest revision is older is skipped unread. A leaf with a newer removal was sent whole, as a range to replace, until [the notes of removals were used](feed-at-a-snapshot.md).

- **A cursor maps ranges to the least revision not yet seen.** Zero therefore means everything, including the records of format 7, which have revision zero.
- **A request carries up to 33 pieces of the cursor,** and its page makes them one. With one revision for each request, the pieces that a long first read leaves under load would never join again.
- **The reader judges the epoch.** Each page names its cluster and its number of recoveries, and a page of another epoch is not used. A group with a lower number is only held back.
- **Each piece of a cursor holds the receipt of its last page,** so a group that was rolled back refuses the reader. A request also names the cursor's cluster. Otherwise a cursor from before a restore would raise a false alarm of a rollback in the new cluster.
- **A leader keeps its last 16 MiB of changes while somebody follows,** listed by depot. A reader that keeps up then costs no walk over the leaves and no read of a cold one, and is told of a delete by its one key. A handoff or a range delete sends it back to the leaves once.
- **The reader polls,** by spans with one request each. [Pacing](#pacing) says when.
- **A gRPC response has a cursor of more than 1 KiB only after as many bytes of rows,** or twice a second. The command saves its cursor on another thread, and not at all while it prints nothing.
- **Python's stream has no deadline,** unlike its scans. A new stream begins at the left again, so with one it might never reach the last keys. Keepalive pings find a frozen machine.

## Pacing

At 500,000 operations a second even the quietest of 200 depots has a change every 7 ms. So the number of requests depends on how long a reader lets changes gather, and not on how it waits.

| | Verdict |
|---|---|
| Cut a span at its first change, ask about the rest in 10 ms, and double the pause of a span with none | The first design. One late upload made all keys after it as often asked about as the edge |
| Long polls | Not built. They would save nothing under load. They would give a quiet depot 3 ms in place of up to 100, but every timer in clients, proxies and searches would have to know that such a request is not late |
| **A pause of 1.5 s over the square root of the span's changes a second** | It gives the least mean delay for a number of requests. It is 10 ms at the busiest depot, about 100 ms at the quietest, and a second for old keys |

The span of a reader's last change is asked about at least every 100 ms. We first thought that a new span need only inherit its pace, since an edge moves a second before the keys arrive. One run of three still had a gap of 500 ms.
We did not trace it, but a test shows such a gap if the edge enters keys that have long been empty. So the next span of the same depot is now asked about as soon as the one before it.

## How it is checked

`crates/model/src/feed.rs` has two keys and two groups, with splits, merges, handoffs and no clocks. It holds in all 2,314,422 states of four writes and three moves, which took 39 s on a busy machine.
The tests run three writes and two moves, which is 189,520 states. Each of eleven flaws is refuted.

In the simulator, a reader follows every key through faults, accepted losses and the upgrade, and its copy must end as what a scan finds. Seeds 0 to 299 passed.

| Planted bug | Its script | First seed that catches it |
|---|---|---|
| `FeedIgnoresDeletes` | `feed-across-moves` | 0 |
| `FeedSkipsNextRevision` | `feed-across-moves` | 0 |
| `FeedIgnoresSteps` | `feed-stops-halfway` | below 60 |
| `FeedTailOutlastsHandoff` | `feed-meets-a-handoff` | below 60 |
| `FeedIgnoresLoss` | `feed-after-a-loss` | not tried |

Three earlier scripts missed `FeedIgnoresSteps`, or caught it only while writes happened to land between the pages of one pass. This one kills the reader after a page.

After a page, a reader's copy of the covered keys must be what a scan would have found meanwhile. So the history checker takes the copy for that scan, and needs nothing new. It leaves out records that may have expired.
The simulator does that for one page in seven, and torture for one in sixteen and at the end, with retention on. Torture's follower presents no receipts, and bugs were planted only in the simulator and in the checker's own tests.
The audit's story `feeds` kills `changes --follow` again and again, at a machine and through a proxy, and tries its judge on forged lines. Each passed its first run.

A machine with a replica of a dead group named only one leaf in its refusal, so a first read was refused for each leaf in turn, which took six minutes for 1,000. It now names the run that its copies know.

### Replaced tests

- `an_edge_is_asked_about_often_and_old_keys_once_a_second` tested the first pacing. Three tests of the new one replace it.
- `feed-under-load` still runs, but no longer guards `FeedIgnoresSteps`.
- The seeds that must catch a planted bug now accept any violation of the history, where they looked for the words "a feed", since the history checker may speak first.
- The command's test restarts its node before it expects a whole leaf to be replaced.

## What it costs

`tools/measure/feed` ran `7de6073a` on three nodes with 8 cores of a quiet machine with 32, at 500,000 pipelined operations a second. Both runs of each case are shown, and each was timed for 7 s.
Every reader is a `changes --follow --json` of one depot, with its cursor in memory. One reader of the busiest depot is timed, from the exit of a `put` to its line. Nothing checks that the others keep up.

| | No reader | One | 1,000 |
|---|---|---|---|
| The nodes' cores | 5.66, 5.72 | 5.64, 5.68 | 6.17, 6.00 |
| p99 at the busiest edge, ms (268 to 461 scans a run) | | 15, 15 | 18, 25 |
| The slowest late upload, ms (29 to 51 a run) | | 336, 415 | 259, 386 |
| The workload's median, ms | 2.7, 3.6 | 2.8, 3.2 | 5.4, 6.0 |
| The workload's p99, ms | 9, 860 | 185, 64 | 51, 237 |

A thousand readers took 9% and 5% more of the nodes' processors and none of the rate, but **they nearly doubled the workload's median**. Its p99 varies too much to say anything.

Before leaders kept changes in memory, one reader's p99 was 396, 242 and 19 ms. With them, but before the next span was hastened and lines were written in one pass, it was 471, 60 and 29 ms.
With no reader those two builds took 6.16, 5.59 and 5.66 cores, and 5.78, 5.71 and 5.69.

## What is left

- A range of many extents is now followed by [asking whole groups](many-extents.md).
- A reader that is more than 16 MiB of its group's writes behind walks the leaves of its range.
- A gRPC stream presents its cursor's receipts and none of its caller's, and stays with its machine even if that is cut off from the others.
- A refusal that names no range holds back its whole span, which in a first read is all the keys that are left.
