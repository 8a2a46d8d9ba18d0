# A reading of shards, lent rows, layouts, quiescence and the audit trail

Someone who wrote none of it read the changes from `7f1aaccd` to `c4fff81e`, looking for lost data, wrong answers, hangs and races between threads.
**It was a reading only. The suspicions were [tested later](#what-became-of-them),** and "held" means only that the code has an answer to the question.

Not read: the Python and Go clients, packaging, the console, the census, most commands of the CLI, and most of the planner and balancer.

## A promise that was narrowed

Each [gateway thread](gateway-threads.md) has a client of its own, and a client's router owns its receipts. So a machine no longer keeps one set of receipts for
all its gRPC callers. A caller that sends none, and whose next connection falls to another thread, is not protected by the receipt of its earlier write.
That matters only if the group has gone back to images and no witness knows better (bug 5). The Python client keeps its own receipts, and a proxy passes all its
threads' calls through one router.

The threads have since been given one store of receipts, and the old sentence is back. Only that store has a test. None writes on one connection and reads on others after a rollback.

## Suspicions, most likely first

| Where | Suspicion | How to prove it |
|---|---|---|
| `net/clients/dispatch.rs` | The budget for waiting values is the node's, but only the shard that a request waits for gives it back. One shard that is stuck, or still reading its disk, can use it up, and the others then refuse puts of over 256 bytes | Hold up one shard's start, and put large values into the groups of all |
| `gateway/src/lanes.rs` | A party may have 2,048 calls in flight on each of eight threads. The limit used to be too low for one party to overload a machine | Flood on eight connections, and time another party |
| `machine/acts.rs` | A range delete's `time_left` begins afresh after its wait for the audit trail, which can last 15 s. Only `not_after` bounds it | Delay two disks, and send a delete that has only `time_left` |
| `net/clients/room.rs` | Rooms now take 9 bits of a client's id, which leaves 18 for the serial number where there were 23. A reply that is late by exactly 262,144 connections to one room could reach another connection of the same party | Start a room's serial number near the end |
| `core/src/client/router/answers.rs` | A client knows a node as one peer. A healthy shard's answer now pardons it, although another shard may be on probation | Slow down one shard, and count the reads that it gets as a follower |
| `cluster/audit/trail.rs` | All callers of one proxy share a shelf. One that may erase can have the others' deletes, and its own earlier ones, folded into a summary that names only the proxy | 12,000 deletes through a proxy |

## What became of them

| Suspicion | Verdict | Mend | Test |
|---|---|---|---|
| A stuck shard takes the budget of values | Real. The other shards took no large value at all | Each shard may always have its part of half the budget. At worst the node holds up to 16 MiB more | `a_shard_that_serves_nothing_leaves_the_others_room_for_large_values` failed |
| A party has 8 × 2,048 places | True, but that is a quarter of the queue at which a machine refuses | None | `batches_on_all_of_a_gateways_threads_do_not_fill_the_machines_queue` passes. It does not time the other party |
| A range delete's time begins afresh | Real. One with a second left was carried out after two, and after a later put | The wait counts against its time | `a_range_delete_whose_time_runs_out_while_it_waits_for_the_audit_trail_is_refused` failed |
| The serial number comes round | Real | A room gives out no id to which a reply is still owed | `a_late_reply_does_not_reach_the_next_connection_in_its_slot` failed once it advanced the number |
| A healthy shard pardons the node | Real, by reading: each shard stated only its own probation, and the client's test shows that one answer pardons | Each reply says whether any shard is on probation. Clients then read from no follower on that node | `a_node_is_on_probation_for_as_long_as_any_of_its_shards` covers the sharing. No test slows one shard of a process |
| A flood through a proxy folds its callers' entries | True, deliberate and documented: a stolen proxy could invent a name for each entry | None | `a_flood_displaces_only_its_own_kind_and_leaves_a_summary` showed it already |

A second reader found no wrong answer in the shared store of receipts. But it remembered only two connections for each group, among all eight threads. So the threads displaced each other's, and
their requests presented receipts needlessly, which costs an allocation and the slow encoding. Each thread now has its own two. The gain was not measured, and every call still takes the one lock twice.

## What held

| Question | Answer |
|---|---|
| Can a request be sent to a shard that has no queue? | A shard's queues exist before the homes name it, and a dispatcher counts the shards after it has copied the homes |
| Can a reply be stranded while its room changes threads? | The mailbox's bell is changed under its lock, and then rung |
| Do shards count in a quorum? | Only first shards are electors. The other uses of `machines.len()` in the protocol pace something, or apply to format 7 or to a cluster of one |
| Can a crash during an erasure or a fork divide a node? | The first shard's note or identity is written first and decides for the others |
| Can a layout undo a write, a range delete or a repair that came meanwhile? | It replaces only the very pages and clips that it was made from, in a node of the same version |
| Can a copy miss a deletion that a layout dropped? | The new first page is as of its last change, so a replica from before that gets the whole segment |
| Can a checkpoint name a page that is not stored? | A laid-out page is named only once stored, and a copied one goes with the same write at the latest |
| Can a direct write's padding damage a neighbour? | Each write begins at a sector, and no older page shares its last one |
| Can lent rows change? | A write copies a leaf that is shared |
| Can a divided turn answer too early? | Its first poll only leaves out applying and reading. The conditions for an answer are unchanged |
| Does quiescence make a read stale? | The slowed clock times elections and failure detection. Reads rest on a round of the quorum |
| Can a writer of a backup miss a prune? | The prune is announced before anything is removed, and the writer looks after it has made its link |
| Can a client name another author? | With TLS, only a proxy or a machine is believed, and its own name is kept beside the claim |

The tests that changed are judged in [replaced-tests](replaced-tests.md#the-changes-since-7f1aaccd).
