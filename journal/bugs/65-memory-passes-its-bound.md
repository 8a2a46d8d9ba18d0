# Bug 65: memory passed its bound

Status: fixed. [Fair shares](../fair-shares.md) closed what the end of this entry leaves open.

## How it showed

An outside review found four ways past `--cache-mb` and 256 MiB.

| Case | MiB held | MiB allowed |
|---|---|---|
| Records were read while their values were short, and then overwritten with long ones | 830 | 288 |
| A lost file of pages was repaired on a disk that took 20 ms for a sync | 850 | 384 |
| A node started after its checkpoints had stalled, with a log file of 420 MB | 441 | 288 |
| Large values came faster than the disks took them (the story `swamped-disk`) | 503 | 320 |

## Cause

1. The cache counted a leaf once, at the size that it had when it came in.
2. Neither a repair nor the rewriting of the repaired leaves looked at how much was still unwritten.
3. A start read the whole file of the log, and then held what it replayed three times: as batches, as entries and in leaves.
4. The log could get 256 MiB ahead of the *latest* checkpoint, finished or not, whatever the machine's memory. A leader also kept 128 MiB of entries for a member that took a snapshot.
   The writes that it refused waited in searches, of which there may be 4,096 whatever their size. Nodes with a cache of 32 MiB or less did not measure their memory at all.

## Fix

1. A leaf remembers how much of it was counted. When it is saved or read, and has grown by an eighth, the cache counts the difference.
2. A repair waits while 16 MiB of pages are unwritten, as a snapshot does. The tidier waits from 8 MiB on, and its pages count at once.
3. The file is scanned in pieces, and frames that the checkpoint covers are not kept. Batches and entries are let go of as they are used.
4. The limit counts all that no *durable* checkpoint covers, and 256 bytes more for each batch. It is at most a third of the cache's size and 200 MiB, and falls to 32 MiB once the cache
   has given way as far as it can. A leader then also drops the entries that it kept for a snapshot, and its searches hold about 8 MiB of large values, of which one group gets at most seven eighths.
   Every node measures its memory, and touches none ahead once it is near its bound.

## Test

Each was seen to fail without its fix.

| Test | Without the fix |
|---|---|
| `the_cache_counts_what_a_leaf_has_grown_by_since_it_was_admitted`, in `protocol/src/state/leaves/leaf.rs` | The count stayed at the first size |
| `a_repair_waits_for_the_disk_and_ends_once_that_goes_on`, in `protocol/src/machine/races/memory.rs` | All 40 MiB waited in memory |
| `stalled_checkpoints_stop_writes_before_half_of_the_memory_is_needed_to_replay_them`, there too | All 140 MiB were taken |
| `a_machine_at_its_bound_lets_little_wait_for_the_disk`, there too | All 40 MiB were taken |
| `a_machine_at_its_bound_holds_few_large_writes_for_a_leader_that_takes_none`, there too | It held all 40 MiB |
| `a_machine_at_its_bound_forwards_large_writes_to_one_group_while_another_takes_none`, there too | With one limit for all groups, the healthy group's writes were refused |
| `a_leader_at_its_bound_keeps_no_long_log_for_a_member_that_takes_a_snapshot`, there too | It kept the log |
| `a_start_holds_only_what_no_checkpoint_covers`, in `disk/tests/disk/long_log.rs` | The start took more memory than the file's length |

## Tests that changed

The two expected failures on real processes were first replaced by the tests above, which do not measure a real node's memory. So both are back, in `tests/known-issues/fixed`, and must pass.
They now wait for the progress that they need, where they used to give up after a fixed time.

| Case | MiB allowed | MiB held | With the fault put back |
|---|---|---|---|
| `65-mending-outruns-the-disk.py` | 384 | 164 | 1,172 |
| `65-stalled-checkpoint-bloats-the-log.py` | 288 | 39 | 444 |

## Cost

- With a cache of under 568 MiB, checkpoints come more often under a heavy load, and a disk that is behind leads to refusals sooner: after 88 MiB with a cache of 64.
- A member that takes a snapshot from a leader that is short of memory may need a further one. A repair goes no faster than the disk writes.
- A leaf that has grown has several entries in the cache's queue, and so may be evicted early.
- No format or protocol changed. The log's file still takes 4 KiB for each sync while checkpoints stall.

## Second reading

An independent reader read the first of these changes, and ran nothing against it. Where a leaf has several entries, the count can be too high but not too low.
- A machine at its bound answers `BUSY` to a value of over 2 KiB that it would have to search for, while that group's share of the 8 MiB is taken.

## An independent reading

The reader looked for lost writes and for waits that never end, in the scan of the log, the trimming of entries and the limit on the backlog, and found none. The first limit on searches was one sum for all groups.
So a group that took no writes kept large values from every other group, against Rule 5. It is now shared out by group.

The tests of the repair, of the backlog and of searches failed with their fixes taken out. The review's three scripts passed.

A further reader checked the sharing of searches' memory. Its two tests failed with one sum for all groups, and a search that is refused has sent nothing, so its `BUSY` is true.
One suspicion was not run. A new write is compared with the searches that wait for the group which it would try first. If that group is dead, and the survey leads all of them on to another that is slow, they may not count against it.

## The margin was too thin

With all of the above, the story `swamped-disk` once saw a node with a cache of 64 MiB take 321 MiB, where 320 are allowed, and 312 in the next run.

**Cause.** In traced runs the peak was on the node that led most groups, and not on the one with the slowest disk. Beside its full cache it had up to 113 MiB of pages that waited for the disk.
The lower limits of point 4 applied only once the cache had shrunk to a quarter, and by then the process already held 264 MiB or more. Shrinking did not stop its growth:
in one run the heap's blocks fell from 222 to 158 MiB while resident memory rose from 262 to 286. We take it that the gaps left by evicted leaves were too small for batches of entries and pages.

**Fix.** A machine counts as short of memory 64 MiB earlier (`RESERVE_BYTES` in `persist/leaves/cache.rs`). With a cache of 64 MiB, that is when all else takes 184 MiB, where it was 248. The cache itself gives way as before.

**Test.** `a_machine_lets_little_wait_for_the_disk_while_it_still_has_memory_for_three_copies_of_that`, in `protocol/src/machine/races/memory.rs`. Without the fix, all 40 MiB were taken.

These are all the runs of the story with release builds and seed 66107, three at a time on ten cores that also compiled or ran tests. The two runs above came before them.

| | Largest peak of the three nodes, MiB | Writes that failed, of 12,000 |
|---|---|---|
| Before | 265, 282, 297, 303, 283, 276 | 4,111, 3,211, 3,251, 2,773, 2,976, 3,812 |
| After | 283, 262, 270, 252, 266, 269, 264, 265, 255 | 2,860, 3,905, 5,214, 3,641, 3,908, 3,644, 3,515, 3,509, 4,348 |

A peak of about 264 is intended, since a node touches memory ahead up to its cache and 200 MiB. The bound still rests on a measurement ten times a second, and not on a count of every allocation.

**Cost.** In this overload about an eighth more writes failed, by the medians, though the runs vary by more than that. A machine that is short of memory for any reason, such as one near its limit of leaves (bug 71),
reaches the lower limits sooner: it takes checkpoints more often, holds fewer large writes in searches, and keeps no long log for a member that takes a snapshot. We did not measure that case. No format or protocol changed.

## A heavier flood

An independent reader ran release builds against the reserve, several clusters at a time on ten cores that also compiled. Its test fails with `RESERVE_BYTES` at zero.
`swamped-disk` peaked at 258 and 260 MiB with two other seeds. Copies of it with caches of 16 to 1,024 MiB and values of 4 to 60 KB kept to the bound with eight clients, though by as little as 14 MiB.
Healthy clusters refused nothing of 400 values of 32 KB a second (caches of 16, 64 and 1,024 MiB) or of 30,000 standard operations a second (16 and 64 MiB). With 16 and 64 MiB, that also held from eight seconds after an overload.

**A heavier flood passed the bound.** Three nodes had caches of 128 MiB, and so may take 384. Two disks took 30 ms for a sync, and the third 300 ms. The load was
`bench --rate=3000 --connections=64 --duration=25s --value-bytes=60000 --mix=100/0/0 --depots=50`. One node took 553 MiB, in a run with many elections. Four further runs of 20 s peaked at 383, 362, 347 and 366.
Without the reserve, seven runs peaked at 358 to 388, so that load passed the bound before too. These runs are too few to say whether the reserve changes how often or how far.

**Cause.** We traced that load with an allocator that recorded where each block of 16 KiB or more came from. The run of 553 MiB had many elections, so we also ran the load for 20 s on full caches,
and paused the two faster nodes in turn, four times for 0.8 s. That passed the bound in five runs of six. In the first of those, a node that woke from its pause took in 277 MiB of its clients' frames within 0.4 s, and reached 549.
Only the party's allowance limited them, since the driver's queue, the searches and a new leader's parked queries were each bounded by a number of requests. The trace does not say which of those held them.

| Where the bytes were | Most MiB before | Why |
|---|---|---|
| Clients' frames | 277 | As above |
| A leader's entries | 95 | It kept a quarter of its memory for a member that took a snapshot, and an entry's buffer could be twice its length |
| Frames from peers, and the values in them | 49, and 36 | A turn read up to 16 MiB from each link before it decoded any. A refused value stayed until the next poll |
| Frames to peers | 48 | Every search sends its value again while its leader is `BUSY` |
| A group's row in a checkpoint | 36, several times over | The row holds the entries that are not applied, and a slow follower took all that it was sent |
| A merge of the index | 48 | It held such a row from each run |

**Fix.** The three places in which a value waits [admit it by a budget in bytes](../../docs/design/load.md#memory), whatever the last reading of memory said. A leader's count ends when the query is dropped, so no way of answering can miss it.
The copies are bounded as follows.
- A link's frames are handed over after each read, and a forwarded value is dropped as it is refused.
- A follower drops a group's appends while 8 MiB of that group's commands are unsynced, even those of a new leader. Only its own disk has to make progress for that to end.
- A leader keeps an eighth of its memory for a member that takes a snapshot, and an entry's buffer is cut to its length.
- A sweep of the index reads a large row again when it comes to it, and so holds one at a time.

**Tests.** Each was seen to fail with its part of the fix taken out. The cutting of an entry's buffer has no test.

| Test | Without the fix |
|---|---|
| `large_writes_that_arrive_between_two_readings_fit_the_memory_that_was_left`, in `protocol/src/machine/races/memory.rs`, which was the expected failure | Searches held 160 MiB |
| `a_new_leader_holds_few_large_writes_until_it_has_committed_an_entry`, there too | It parked more than its budget |
| `a_leader_lets_go_of_a_forwarded_value_as_it_refuses_it`, there too | The values waited for the poll |
| `a_follower_takes_little_more_than_its_disk_has_synced_and_catches_up_when_that_goes_on`, there too | It took 13 MiB |
| `a_leader_keeps_at_most_an_eighth_of_its_memory_for_a_member_that_takes_a_snapshot`, there too | It kept 40 MiB |
| `the_queue_holds_few_large_values_and_still_takes_lookups`, in `server/src/net/clients/mod.rs` | All 48 MiB waited |
| `what_one_link_brings_is_handed_over_before_the_next_is_read`, in `server/src/net/peers/tests.rs` | Both links were read first |
| `a_sweep_does_not_hold_a_large_row_of_every_run_at_once`, in `disk/tests/disk/merges.rs` | The start took 80 MiB |

These are all the runs with the old and the final code. They used release builds with the tracing allocator, mostly two clusters at a time, on four cores that at times also compiled or ran tests. The bound is 384 MiB.

| Load | | Largest peak of the three nodes, MiB | Median of the writes that failed |
|---|---|---|---|
| The flood | Before | 356, 365, 349, 344, 360, 347, **389** | 69,112 of 75,000 |
| | After | 341, 325, 343, 342, 327, 344 | 68,680 |
| With full caches and pauses | Before | **549**, 347, **401**, **388**, **530**, **489** | 56,003 of 60,000 |
| | After | 337, 325, 323, 327, 345, 333 | 55,258 |

A peak of about 328 is intended. With the budgets alone, before the limits on a follower, on the log for a snapshot and on a sweep, four runs of the flood peaked at 333 to 372. `swamped-disk` peaked at 249 of 320.

**Cost.**
- A burst of more than about 14 MiB of values for one group through one machine is refused in part, though the machine has memory to spare. A leader's budget is shared out by group and not by party, so a flood can get another caller's large writes to the same group refused.
- A follower that is far behind catches up by at most 8 MiB a group for each sync, and a new leader that needs it waits for that.
- With a cache of under 824 MiB, a leader keeps less log for a member that takes a snapshot, so that member may need a further one sooner.
- A merge or a start reads a row of over 256 KiB twice. No format or protocol changed.

## An independent reading of the budgets

**One party could fill two of the budgets, and so have other parties' writes refused.** Both faults came with the budgets, and both are fixed.

| Fault | Fix | Test, which failed before the fix |
|---|---|---|
| Writes that are stamped in the future stay in their searches for 1.2 s. About 220 large ones filled their group's share, and every party's values of over 2 KiB were refused. On real processes that hit 80 of another party's 150 puts, and none after the fix | A party that holds little for the group is admitted up to twice the budget. No party or group gets more than seven eighths of that | `large_writes_that_are_stamped_in_the_future_leave_memory_for_another_party`, in `protocol/src/machine/races/callers.rs` |
| A party with 128 connections, each with four large puts in flight, filled the driver's queue for every modest client | The last eighth is for parties that hold under 1 MiB | `a_party_with_many_modest_connections_leaves_room_in_the_queue_for_another`, in `server/src/net/clients/mod.rs` |

The most that either place holds is unchanged. The cost is that one party gets 28 MiB there where it got 32, and that many parties can now hold 28 MiB of searches for one dead group, where they held 14.
Several parties together can still fill either place.

**The rest held.** The first three of these are new tests, which failed when the fault that they look for was put in.
- No row was lost or misread when reads of the index failed or came short, with rows of the sizes at which a block ends and at which a value is read twice (`a_start_that_cannot_read_a_large_row_again_does_not_take_it_for_removed` and its like for a merge, in `disk/tests/disk/recovery.rs`).
- A leader whose budget is full answers `OVERLOADED`, and the write changes nothing (`a_leader_whose_budget_is_full_refuses_large_writes_and_they_change_nothing`, in `protocol/src/machine/races/memory.rs`).
- After a leader was cut off under a flood, every count returned to zero and no refused write was stored (`the_budgets_are_free_again_after_a_leader_was_cut_off_with_large_writes`, there too).
- A follower whose disk stalled for 12 to 24 MiB caught up with a quiet leader in 8 to 37 ms of simulated time, where it took 3 to 6 without the limit. From 30 MiB on it needed a snapshot, with or without the limit.
- On three nodes with fast disks, `import`, `backup`, `restore` and Python's `put_many` of 64 KiB values refused nothing. Sixteen callers of `put_many` at once had up to six of 3,200 puts refused, both before and after the budgets.

On disks that take 5 ms or more for a sync, an `import` of 320 MiB of such values often ended with `OVERLOADED`. It did so before the budgets too. In the three runs that we traced, the cause was the log's backlog. That is [bug 97](97-import-gives-up-on-a-slow-cluster.md).

## Unread replies

Each party could make a node hold 256 MiB of half-sent requests and unread replies, and nothing limited the sum. Callers that were merely slow passed the bound: 16 that read 300 large values two seconds late took a node that may have 288 MiB to 355, and 40 to 737.

**An attempt that failed.** We gave the buffers of native connections one allowance of 96 MiB for the machine, and closed a connection that grew beyond its party's share.
But 9 of the 16 slow readers lost their connections, and 33 of the 40, and the 40 still took the node to 299. The replies were charged only once they had been built.

**Fix.** A request is charged for the likely size of its reply as it is read (`clients/forecast.rs`), against [a budget for the whole machine](../../docs/design/load.md#memory). Without room, the connection is not read.
It is held back only while it has a request in flight or a reply unsent, so it never waits for another caller. The forecast can be wrong, so a second budget counts the replies themselves, and beyond that reads lose their answers. No write does.

| Test | Without the fix | With it |
|---|---|---|
| `tests/known-issues/fixed/65-unread-replies-pass-the-bound.py` | 613 MiB | 55 MiB, and no answer was dropped |
| `slow_readers_of_many_parties_are_held_back_and_lose_nothing`, in `server/src/net/clients/hoarding.rs` | All replies were built | |
| `a_party_that_misleads_the_forecast_loses_only_its_own_answers`, there too | All answers were kept | |

One test [was replaced](../replaced-tests.md#a-caller-that-reads-no-replies-bug-65).

**Cost.** A party has at most 18 MiB of replies under way at a machine, where each of its connections had 8. A proxy is one party. While several slow parties fill the budget, others get two large replies at a time on each connection,
and two such reads that wait for a dead group then delay the requests behind them, pings included. Several parties with hundreds of unread connections can get others' large reads refused. No format or protocol changed.

## Half-sent requests

Three callers that each began 160 requests of a megabyte took a node that may have 288 MiB to 506.

**Fix.** What has been read and not yet decoded has [a budget](../../docs/design/load.md#memory) too. A request without room is dropped as it arrives, and then refused. It was never decoded, so it has changed nothing.
It does not wait for room, since those who hold the room may never finish. One whose rest is in the socket already is read whatever the budget says.

| Test | Without the fix | With it |
|---|---|---|
| `tests/known-issues/fixed/65-half-sent-requests-pass-the-bound.py` | 507 MiB | 52 MiB, and all 480 requests were answered |
| `a_half_sent_request_without_room_is_refused_and_its_connection_goes_on`, in `server/src/net/clients/hoarding.rs` | All were kept | |

`one_party_that_finishes_no_request_leaves_room_for_those_of_another`, there too, guards against a fault that the budget could bring.

**Cost.** One party can have about 190 to 380 of the largest puts half sent to a machine at once. Several parties that never finish their requests can get others' requests of 4 KiB or more refused, whenever those arrive in pieces.
A request that does not begin with its id loses its connection if it is refused in this way. No format changed.

## Floods with pauses

In the story `large-floods` of [the check of the promises](../../docs/promises.md), callers flood four nodes with large values, syncs take up to 100 ms, and nodes are paused for 2 to 6 s.
A node that may have 288 MiB took 325, 293, 316 and 295 in four runs of six. A heavier flood, with a value of 64 KiB in every other put, passed the bound in 11 runs of 12 with a debug build, and reached 502.

**Cause.** A request's key and value were slices of the buffer into which it had been read. So a small put that waited kept that whole buffer, with the large values of its neighbours, though those had been refused long before.
The budgets counted only its own value, and 4,096 searches could each keep 64 KiB or more. We found this by reading the code, and confirmed it with a case that does nothing else. We did not trace the flood's allocations.

**Fix.** Each request is copied to memory of its own as it is read. One of over 1 KiB is encoded again for that, which leaves out any padding. One whose key or value is too long is refused before it is queued.

| Test | Without the fix | With it |
|---|---|---|
| `tests/known-issues/fixed/65-small-requests-keep-large-buffers.py` | 597 and 550 MiB | 26 or 27 |
| `tests/known-issues/fixed/65-floods-and-pauses-pass-the-bound.py`, which is the heavier flood | 266, **340**, **363**, 277, **454** | 241, 227, 237, 206, 219, 231, 215, 204, 194, 248, 219, 215, 248, 230, 253 |
| `a_request_that_waits_keeps_nothing_that_was_read_with_it`, in `server/src/net/clients/hoarding.rs` | Two requests shared a buffer | |
| `neither_padding_nor_a_key_that_is_too_long_waits_in_the_queue`, there too | The padding was kept | |

These were debug builds, up to three clusters at a time on six cores of a busy computer. The column without the fix also lacks the two fixes above. The fix for half-sent requests already moves what follows a large frame to a new buffer,
and with that alone the first case took 160 MiB and the flood 227 to 245.

**Cost of the last three fixes.** Each request costs an allocation and a copy. That was lost in the noise of `rightlink bench`, with three nodes and eight pipelined connections on six cores, debug builds, and two runs of 5 s each.

| Load | Before | After |
|---|---|---|
| Served of 700,000 operations a second | 453,000 and 436,000 | 469,000 and 506,000 |
| The nodes' processor time for 150,000 a second | 17.4 and 16.1 s | 16.9 and 17.3 s |
| p99 at 20,000 a second, with half of the scans long | 3.9 and 4.5 ms | 3.7 and 3.6 ms |

## An independent reading of the last three fixes

**One caller could stall a machine.** A request without room was read for as long as its socket had more. With TLS, bytes need not add to the request: all that follows a `close_notify` is ignored.
A caller with the role `scanner` kept the driver's thread in that loop, and another caller waited 0.9 s. A turn now makes at most 64 such reads, and ends after the request that needed them. The longest wait was then 8 ms.
Without the fix, `bytes_that_add_nothing_to_a_half_sent_request_do_not_hold_up_the_machine`, in `server/src/net/clients/hoarding.rs`, saw one turn empty the socket.

**A cost that remains.** The forecast for a new connection is the largest page, so about 70 scans that wait for a dead group use up their party's room, where a connection used to have room for 256.
We froze a group's majority, and sent 200 or 1,000 scans a second to it, directly and through a proxy. All lookups of a healthy range on the same connections were served, with the same median of a few milliseconds.
But the slowest took up to 1.0 s, where it had taken 23 ms.

**What held.** The reader found no way to lose the framing, to apply a refused write or to leak a budget. With TLS and values of 64 KiB, `import` and `scan` (also through a proxy), `status`, `check`, `backup` and `restore --merge`
were about as fast as before, even while four parties left requests half sent and replies unread. Slow links were not tried. The story `large-floods` held in one run, with a peak of 268 MiB of 288.

**The flood's margin.** `65-floods-and-pauses-pass-the-bound.py` peaked at 203 to 260 MiB of 288 in 55 runs, up to eight at a time on six cores. Twice the callers gave 232, and 249 with short keys.
Its peak is held down by the reading of memory and not by a count, so a rare failure cannot be ruled out. Five further runs crashed, each when the shell that had started it in the background ended.
In the three that kept a log, a node had died of `SIGHUP`, which the kernel sends to an orphaned process group that has a stopped member. The scripts now say how a node ended.

## What is left

**Connections of gRPC and HTTP can still take a node past the bound.** Each party may make it hold 256 MiB of half-sent requests and unread replies ([security](../../docs/security.md)), and nothing limits the sum over parties.
In `tests/known-issues/65-grpc-callers-pass-the-bound.py`, four callers take a node that may have 288 MiB to over 350. We have tried no fix. The gateway learns of a call's memory only once HTTP/2 has taken it in, and can then only refuse
the call or close the connection. To make callers wait, it would have to withhold streams and flow-control credit.

No case shows the following, and no budget for the whole machine counts them.
- What each connection takes even while idle, and the first 4 KiB of each of its buffers. With TLS, a connection may also keep one record of 16 KiB.
- The keys of waiting requests, which are limited only by the number of requests, and operators' requests and reports, which are limited for each party.
- Up to 32 MiB of replies that each I/O thread has yet to write, if their forecast was wrong.

The rest of the bound still rests on a reading ten times a second, and the budgets have not been filled all at once. A link may hold 16 MiB that its peer has not read, and a group 8 MiB of log, with no limit on the sum of either.
