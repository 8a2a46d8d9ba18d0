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
A leaf whose newest revision is older is skipped unread. A leaf with a newer removal is sent whole, as a range to replace.

- **A cursor maps ranges to the least revision not yet seen.** Zero therefore means everything, including the records of format 7, which have revision zero.
- **A request carries up to 33 pieces of the cursor,** and its page makes them one. With one revision for each request, the pieces that a long first read leaves under load would never join again.
- **The reader judges the epoch.** Each page names its cluster and its number of recoveries, and a page of another epoch is not used. A group with a lower number is only held back.
- **The reader polls,** by spans with one request each. A span is cut at its first change. The part after that is asked about in 10 ms, the part before it doubles its pause up to a second, and neighbours with the same pause join.
  Long polls would save empty requests, but leaders would have to keep waiting readers through splits, handoffs and elections, and clients take a late answer for a sick machine. They were not built.
- **Python's stream has no deadline,** unlike its scans. A new stream begins at the left again, so with one it might never reach the last keys. Keepalive pings find a frozen machine.

## How it is checked

`crates/model/src/feed.rs` has two keys and two groups, with splits, merges, handoffs and no clocks. It holds in all 2,314,422 states of four writes and three moves, which took 39 s on a busy machine.
The tests run three writes and two moves, which is 189,520 states. Each of eleven flaws is refuted.

In the simulator, a reader follows every key through faults, accepted losses and the upgrade, and its copy must end as what a scan finds. Seeds 0 to 299 passed.

| Planted bug | Its script | First seed that catches it |
|---|---|---|
| `FeedIgnoresDeletes` | `feed-across-moves` | 0 |
| `FeedSkipsNextRevision` | `feed-across-moves` | 0 |
| `FeedIgnoresSteps` | `feed-under-load` | 0 |
| `FeedIgnoresLoss` | `feed-after-a-loss` | not tried |

Two earlier scripts missed `FeedIgnoresSteps`. Pieces from different groups are asked for separately, and a script's background load pauses while the reader runs. It takes writes that land between the pages of one pass.

## What it costs

This is one run of a release build on three nodes, on a machine with 32 cores and a load average of about 180. It had a million records, and the load was the standard workload at 20,000 operations a second.

| | Result |
|---|---|
| First read of everything, `changes --json` against `scan --json` | 14.2 s against 12.8 |
| The same in Python | 2.7 s against 1.9 |
| A second read, with no changes | 24 ms by the command, 8 ms in Python |
| From a put's acknowledgment to its line in `--follow`, for 994 puts at an edge | 6.5 ms at the median, and **253 ms at p99, where the goal is 50** |
| The same for 20 late uploads | 213 ms at the median, and 827 ms at most |
| The nodes' processor time for six seconds of load, without and with a follower of each of 200 depots | 6.7 and 6.9 s, and in a second pair **5.1 and 6.9 s** |
| The cursor of all keys | 866 bytes after the first read, and 46 KB while following |

The inserts of the load had a p99 of 97 ms themselves. The edge had a single writer, so each stall of that writer also lengthened the reader's pause. We did not establish how much of the 253 ms that explains.
The two pairs give 3% and 34% for 200 readers, so the goal of under 10% for a thousand is not shown, and may well be missed. Long polls are the thing to try for both.

A follower of all keys was killed after the load, and resumed from its file. Its copy of 1,104,124 records was exact.

## What is left

- It was not measured at 500,000 operations a second, with a thousand readers, or with thousands of extents. An idle follower costs one request a second for each extent, and each poll looks at every leaf of its span.
- Torture, the audit and `docs/promises.md` do not know the feed. The simulator's reader does not meet retention.
- Every gRPC response has the whole cursor, which grows with the number of extents. A gRPC stream presents no receipts of its caller, and stays with its machine even if that is cut off from the others.
- A cursor holds no receipts. So a new reader with an old cursor does not notice that both copies of a write were rolled back.
- A refusal that names no range holds back its whole span, which in a first read is all the keys that are left.
