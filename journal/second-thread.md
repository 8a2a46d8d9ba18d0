# A second thread for the followers

## The problem

At their pipelined peak, three nodes on 8 cores have three full threads while a third of the cores idle. The target was 1,350,000 operations a second with default settings, and **it is missed: the peak rose from about 1,060,000 to 1,220,000.**
Both figures are of the profile `release`. The packages' [guided build](fewer-moves.md#guided-builds) has been worth 14% more, and was not made for this.

We first suspected the fixes since `d796e2ab`, which had never been timed. They cost nothing that we could see: `e04f9ff2` peaked as high as the release or higher (below).

This is how the work of the machines' threads was divided at the peak, in one profile with call stacks on a busy Xeon. The first row had already been moved to a thread of its own, which told it from the second.

| Part | Share |
|---|---|
| Applying entries as a follower | 19% |
| Applying them as a leader, and answering | 14% |
| Serving reads, two in five of them as a follower | 21% |
| Taking in requests | 13% |
| Moving requests through the fair queue | 9% |
| Checkpoints, peers, the allocator and the rest | 24% |

The queue was a surprise. A backlog of 65,536 requests takes about 20 MB, so each was copied out to memory and fetched again, and the look at the key of a later one waited for memory itself.

## Options

| Option | Verdict |
|---|---|
| Two shards by default, with the second unused until the first is short of time | No. It helps only new clusters and doubles the groups that a failure moves. The planner would also have to tell a pipelined load from [a crowd, which two shards ruin](a-core-for-each-shard.md), and move every edge back when the load changes |
| **Followers apply their entries on a second thread, within one poll** | Built. We had [rejected it](more-cores.md#options) because a turn is too short to wait for a second core. But the machine need not wait: it takes back what has not been begun. And when it is behind, a turn takes 5 ms |
| **A request stays where it was decoded,** and the queues move one line that describes it | Built, together with leaving replies where the machine made them |
| That thread also works out the answers to the followers' reads | Built as [a patch](patches/answers-on-the-assistant.patch) for `5f8b2e51`, and **never timed on a quiet computer.** By the profile it would take 8% off the machine's thread, but only in an overload, when clients turn to followers |
| Turns of 6,000 requests in place of 2,048 | No. It gained 4%, but a light caller waits for several turns, and each became three times as long |
| A pool with scoped jobs, such as `rayon`'s | No. Its caller must wait for a job that has not begun. Moving the replica through a channel needs no borrowing, and lets either thread take it |

## The design

A replica's poll has three parts: it settles its role, applies what is committed, and then serves and sends (`replica/poll.rs`). A follower's entries change only its own state, so between the first part and the last it can be lent out.

- Followers are lent when 12 KiB of their entries wait, which is about 80 inserts. A light node never does so, and nor does one that waits for cores.
- The assistant stops at an entry that concerns the machine, such as a membership or the end of a handoff. The machine's thread goes on from there.
- Every replica is back before the poll ends, so no other part can miss it. The result does not depend on which thread did the work, and the simulator takes the same steps with no thread.

## What it did

These are three rounds in turn on a quiet EPYC, with no time stolen. Each run had a new cluster with a million records, and 14 pipelined clients. The peak is the last 3 s of 5, in which 1,800,000 a second were offered.
No answer was wrong, and requests failed only at the peak. The new build was `e04f9ff2` with these changes and with frame pointers, and did not yet stop lending when it waited for cores.

| The peak | Thousands a second | The machines' threads, µs an operation |
|---|---|---|
| `d796e2ab` | 918, 853, 1,024 | 3.3, 3.5, 2.9 |
| `e04f9ff2` | 908, 1,056, 1,100 | 3.3, 2.8, 2.7 |
| Requests and replies stay in place | 1,035, 1,085, 1,018 | 2.9, 2.7, 2.9 |
| **And the assistant** | **1,201, 1,218, 1,249** | 2.4, 2.3, 2.3 |
| And turns of 6,000 | 1,223, 1,293, 1,300 | 2.3, 2.2, 2.2 |
| The assistant, and always one I/O thread | 1,258, 1,251, 1,248 | 2.3, 2.3, 2.3 |
| No assistant, but two shards (one run) | 1,293 | 4.6 with the sockets |

| Other loads, ms | `e04f9ff2` | Now |
|---|---|---|
| 600,000/s: the median | 5.0, 4.6, 4.6 | 4.3, 4.3, 4.5 |
| There, the p99 of 5 s | 10.9, 15.4, 17.7 | 11.1, 8.6, 9.1 |
| 900,000/s: the median; the p99 (one run) | 12.6; 29 | 10.9; 27 |
| 150,000/s from 9,000 TLS scanners: the median; the p99 after the opening (one run) | 5.8; 11.3 | 5.2; 9.3 |
| An idle client's insert, on a busy Xeon | 1.2, 1.1, 1.1 | 1.1, 1.4, 1.2 |

- **The assistant gains 17% by itself,** and an operation costs the nodes as much as before, 5.1 to 5.4 µs. We had expected 27%. The leaves that it writes are then read and saved by the other core.
- **Leaving requests in place shows no gain on the EPYC,** where it lies within the old build's range. On the Xeon, the share of taking them in and queueing them fell from about 27% to 17%, and single runs served 1,026,000 and 1,099,000. It was never timed under the assistant by itself.
- Lending from 3 KiB on gained nothing at 600,000 a second, in one run. The assistant then waited for a core three times as long as it ran.
- Beside other busy programs it ran for less than a tenth of the time that it waited, and if it is preempted the machine's thread must wait for it. That is why a machine that waits for cores lends nothing. We did not time that rule.

## What stands in the way

| Obstacle | The measurement | The next design |
|---|---|---|
| The machines' threads are still full | At the peak they run for 2.85 of their 3 cores, and the assistants for 0.67 | The patch above. Then let the assistant apply one leader's entries while the machine serves the other's reads, which is worth about as much |
| **The cores are nearly full too** | The peak uses 6.5 of 8, so at 5.2 µs no division of the work gets beyond 1,540,000. The aim of 1,800,000 needs 4.4 | The I/O threads take 1.9 µs, more than a third. Two fifths of their time goes to decoding requests into fresh memory, keeping a copy of each scan, and the allocator |
| Below the peak, small batches cost more than the requests | At 600,000 a second an operation costs 10.7 µs: 4.4 on the machines' threads, 4.0 on the I/O threads and 1.6 for the log and the watermark | Fewer wake-ups. Each turn wakes every I/O thread, which then writes a few replies to each connection |
