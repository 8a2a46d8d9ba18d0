# Bug 71: memory grew with the number of leaves

Status: fixed, by [segments](../segments.md). What follows is from before that.

## How it showed

An outside review restarted a node with a million leaves and a cache of 64 MiB. Idle, it held 594 MiB where 320 were allowed, and with two million it held 1,200.
It also saw one lookup of a dead range cost the surveying machine 71 MB, in a cluster with 199,000 ranges.

## Cause

Every leaf has its fences and the names of its pages in memory, whether it is cached or not. Nothing counted that, and nothing stopped it from growing. The survey keeps every range that any group reports.

## Fix

Keeping that metadata on disk would make applying the log wait for reads, and was not tried. So it still grows with the leaves, but it is counted and has a limit.

- Each node counts for 432 bytes, and more if its fences are longer than 14 bytes. Each page of a leaf beyond the first counts for 144. A machine's nodes may take three quarters of its cache, which gives way to them, and 136 MiB.
- From four fifths of that on, `status` names the machine and an alert fires. The planner gives it no replica that would not fit, unless a group lacks a copy and no machine has room.
- At the limit, its groups refuse puts and take no ranges from others. One member is enough for that, since it must apply whatever the majority commits. Reads, deletes, expiry and recoveries go on.

The default cache allows about 2 million leaves. Four billion records on 300 machines are about 180,000 for each.

**Still open.** A machine can have more leaves than its limit: if its cache is made smaller, if it stands in for a dead machine when no other has the memory, or if it copies a replica that grew while it was away. It then passes its bound, since refusing
to start or to copy would cost a replica. The survey's memory has no limit either. Only the cache gives way to it.

## Test

- `a_group_stops_growing_while_any_member_has_no_memory_for_more_leaves`, in `protocol/src/machine/races/memory.rs`. Without the fix no put was refused.
- `a_machine_refuses_more_leaves_than_its_memory_can_keep_track_of`, in `cli/tests/processes/growth.rs`, measures a real process. Without the fix the whole load was taken.
- `the_default_cache_has_room_for_twice_the_leaves_of_a_large_cluster`, in `protocol/src/persist/leaves/cache.rs`, guards against a limit that is too low.

What is still open has expected failures in `tests/known-issues`.

## Tests that changed

The earlier expected failure needed its load of three million records to be taken. The second test above has the same load and the same bound, expects the refusal, and judges the peak both before and after the restart.

## Cost

A cluster whose machines have more memory than `--cache-mb` says is now refused puts where it used to grow. One machine with too small a cache stops the puts of all its groups, until it is restarted with a larger one, drained or stopped.
A pulse and a machine's status have one more field.

## An independent reading

The reader filled three real nodes to their limit, and tried the ways out. Puts were taken again within eight seconds of deleting a range, of adding one machine, and of adding three. No put was seen to be refused below the limit.
Only a leaf that has become empty is merged away, so deleting scattered records wins back nothing. The operations guide now says so.

## Repair stopped near the limit

A torture run with seed 60211 ended after ten minutes with "a dead node was not replaced". Its history was linearizable. Torture's nodes have a cache of 8 MiB and leaves of 8 records, and it had written 1.1 million keys.
A run with only that fault and four times the rate failed in the same way at 1.05 million keys, and the roster then listed three of the four living machines as having no room. The disk had gigabytes free.

The planner gave no replica to a machine that lacked the memory for one and a half times its own largest, and its last resort covered only new seats. So the group stayed at two copies, against D40.
The roster had one flag for room, so it could not tell a full disk, which holds no copy, from memory that is merely short.

A machine now says which it lacks, and if it is memory, what share of its limit it uses. When no machine has room by the old rule, the planner goes on:

1. It takes a machine that would stay within its limit with one more replica of its average size. That is an estimate, since the roster does not know the sizes of groups. A living machine is drained only this far.
2. For a group that lacks a copy, it takes the machine that would be least far beyond its limit.

The second step chooses the data over availability. That machine's groups, old and new, then refuse puts, and `status` names it and the ways out. The copy is never refused, so the machine can pass its bound on memory by as much as the replicas that it took.

`a_dead_machine_is_replaced_while_the_others_are_near_their_limit_of_leaves`, in `crates/sim/tests/sim/repair_and_memory.rs`, was an expected failure and now passes. Two tests in `roster/planner/tests.rs` check which machine is chosen, and when a drain goes ahead.

The flag in the roster became an enum whose first two variants are encoded as the flag was. So this build reads every earlier directory, but an earlier build cannot read a roster that lists a machine as short of memory.
Such a machine changes the roster once for every five percent of its limit.

## Less memory for each leaf

At first a node counted for about 730 bytes, and the limit was three quarters of the cache and 96 MiB. With torture's cache that was 146,000 nodes. Half an hour of torture makes about 335,000,
and one machine can hold over nine tenths of them, since groups are spread by number and not by size. Three changes made a leaf smaller, and none changes what is stored or sent:

- A key takes 16 bytes and not 24, and a high key 16 and not 32. Up to 14 bytes are inline, where 16 were. A longer key is shared between its clones.
- A leaf's first page is inline. It had a vector with room for four.
- A chunk of a `KeyMap` grows by an eighth, and no longer doubles.

We loaded one node twice, with leaves of 8 records and a fan-out of 16, and divided the difference in resident memory by the difference in nodes:

| Bytes for each node | Before | After |
|---|---|---|
| Counted | 730 | 432 |
| Running | 572 | 412 |
| After a restart | 543 | 434 |
| At the peak of that restart | 543 | 491 |

The peak comes while the cache is empty, so the quarter that the cache keeps covers it. The old figure had a margin that covered a second page. Now such pages are counted, which
`pages_beyond_one_for_each_leaf_count_toward_the_limit_until_they_are_released` checks. An assertion in `state/leaves/level.rs` stops the build if a node or a fact grows.

The share of the allowance rose from 96 MiB to 136, which is all that the cache does not keep in reserve for writes. We did not let it follow free memory, since leaves cannot give back what they have taken.
A machine with torture's cache now has room for 345,000 nodes.

`rightlink-torture --duration 30m --seed 60211` then passed, with 456 faults, 2.9 million keys and 2.1 million records left. That is one run, and the margin is small: the fullest machine was seen at 128 MiB of its 142.
The faster case, `--duration 10m --seed 60211 --faults replace --rate 16000`, had failed after 201 s. It now passed with 75 replacements and 3.7 million keys, although machines went past their limit on the way, to 153 MiB.
The highest peak of resident memory that we sampled was 238 MiB, of 264 allowed. A run fails if a machine is still at its limit when the healed cluster is tested, since that demands puts.

**Cost.** A machine at its limit has about 45 MiB less for everything else, so it holds writes back sooner, and a flood has less far to go to pass the bound (bug 65).
A key of 15 bytes or more takes two allocations where it took one, or none up to 16 bytes. We measured neither a flood near the limit nor the speed.

## The survey

The surveyor now keeps the ranges in a `RunMap`, as a machine keeps its copies, and a page of a report ends at 32 KiB and not at half a frame. A group with more than about a thousand ranges therefore takes several round trips to report.
In `71-survey-keeps-every-range.py`, a lookup cost one machine 5.7 and 6.0 MB before, and at most 1.06 MB in six runs after. With five times the ranges it cost 31 MB before, and 8.7 MB after.
The map itself takes under 25 bytes a range, which `a_range_takes_a_few_bytes_and_belongs_to_whoever_reported_it_last` checks. We have not found what takes the rest.
The script allows 1 MB, so it still fails sometimes, and the survey still has no limit. That is now bug 152, and a later run took 872 KB.

We considered keeping only the ranges that the copies get wrong, which are few, and built neither of the two ways.

| Who compares with the copies | Why not, by reading |
|---|---|
| Each group's leader, which then reports less | Its copies may be newer than those of the machine that searches. That one would refuse a healthy key until it had caught up, against Rule 5 |
| The surveyor, which answers from its copies for the rest | It would no longer know that a live group lacks a range for which its copies name that group, and [bug 68](68-stale-survey.md) needs that to refuse promptly. Finding those ranges takes a pass over all the copies for each group |

## A drain took machines past their limit

A reader of that change drained one of five simulated machines, of which the fullest was at 97 to 101% of its limit. The planner expected all 15 such drains to finish. Thirteen did, and left a machine at 102 to 113%, where its groups refuse puts. Two had not finished after a minute.
The planner's estimate is for one more replica. It does not add up a whole drain, nor see the records that the remaining groups take over from those that retire.

`rightlink drain` now estimates each machine's memory at the end, as it already did its disk (`census/src/forecast.rs`), and refuses if a machine would pass its limit. It refused all 15. A dead machine's drain is not refused for this.
The estimate takes all records to need the cluster's average memory for each byte, so it can err either way. `a_drain_takes_no_other_machine_past_its_limit_of_leaves` is one of those drains, and `a_drain_goes_ahead_if_the_others_have_the_memory` guards the other side.

## A reading of the smaller leaves, the forecast and the unit tests

A reader loaded four real nodes with leaves of 8 records and keys of 1 to 40 bytes, many of them around the inline size and ending in zeros, half of them under the build from before the change.
After range deletes, an upgrade and a kill, scans in both directions matched a model of about 30,000 records, in four runs. By reading, a key's order, hash and encoding depend only on its bytes, and the survey's versions keep their order in a `RunMap`.

With four real nodes at 87% of their limit, `drain` refused, and named a machine and the remedy. Once the others had a larger cache it went ahead, left them at 71%, and kept all 400,000 records.

The reader then planted faults. The planner's two tests caught five of seven, the test of the page count two of three, and the survey's test both that change an answer.
A planner that ignored memory and took the lowest id passed, since the fullest machine always had the highest. The test now has it at either end, and fails with that fault.
These tests still miss an estimate that leaves out the replicas on their way, and a leaf's first page that is counted twice.
