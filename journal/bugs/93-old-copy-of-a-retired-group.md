# Bug 93: a machine restored from an old copy kept its replica of a retired group until an operator came

Status: partly fixed. No record was lost, and no request was refused.

## How it showed

`rightlink-torture --duration 15m --seed 60211` ended after six minutes with "node 4 is not proven in GroupId(10): AwaitingWord { from: [MachineId(6), MachineId(7)], forgetful: true }".
The history was linearizable. Node 4 had just been restored from a copy of its disk that was minutes old. It dropped three stale replicas, and kept that of group 10.

The run does not repeat exactly, and we had only its log. So the cause below was shown in the simulator, which gives the same message. It fits the log, in which groups had reached terms between 11 and 102, and three drains had come
since the same node last recovered from a restore.

## Cause

A drain retires some groups. A replica that returns after that is halted, and is dropped only if the roster's *ending* of the group shows that its entries were in the group's log ([bug 3](03-forked-history.md)).
An ending had the hashes of the last 32 terms. A replica that had missed more could not be compared, and so was kept as unsalvaged, as one with another history is. A live group remembers 512 terms, and 32 elections take only minutes under faults.

`AwaitingWord` misleads here. A halted replica asks nobody, and merely shows the voters that were on the old disk.

## What an operator sees

- `status` does not say that all is well. Its one problem is that the machine "keeps what is left of 1 removed group", with the `rightlink remains` command that saves or discards it. That command ends the problem.
- Every range is served, and the machine does its part in its live groups.
- `/readyz` looks only at groups that the roster lists, so the machine becomes ready. That was read in the code, and not run.
- The machine can be drained. It leaves the roster's machines, but does not erase itself or stop until that command has been run.

## Fix

A retiring group now reports up to 512 terms, as many as it would have compared while it lived. The roster keeps 32 of each ending as before, and the latest endings share 4,096 more, so its size stays bounded.
The rule for dropping a replica is unchanged: its hash must be found in the ending. The endings of groups that a recovery gives up still have 32 terms, since hundreds of them travel in one request.

## What is left

A replica is still kept if it has missed 512 terms, or 32 once later endings have used up the shared terms, or four once 512 later endings have been noted, or if the roster has forgotten its group, or if it has missed 32 terms of a group that was lost.
A roster of bounded size cannot remember every term, and without the hash the replica cannot be told from one that has another history.

We did not drop such a replica merely because it is known to be an old copy. If the rest of its group went back further still, it is the last copy of the writes in between.
The test that is expected to fail has the same history as the one which demands that the replica be kept. Remembering more terms would only move the number of elections, and a Bloom filter of all the terms would now and then drop such a last copy.

## Test

`crates/sim/tests/sim/old_copies.rs` copies a disk, holds elections, retires the group by a drain, and restores the copy.

- `a_replica_of_a_retired_group_is_dropped_after_a_hundred_elections` fails without the fix, with the message above. Its control with five elections passes either way.
- The script `rule9-old-copy-of-a-retired-group-is-listed` has 600 elections, and is expected to fail. It passes with 20.
- `a_replica_that_is_too_old_to_compare_is_kept_until_an_operator_saves_it` shows what the operator sees in that case.

`the_older_of_many_long_endings_are_shortened_alike_by_rosters_that_are_amended`, in `roster/identity/endings.rs`, checks the bound, and that all machines come to the same roster.

With the fix, the same torture command recovered from all of its 13 restores, and its history was linearizable. It did not pass: after 627 s it ended with "a dead node was not replaced", for a group that found no machine to take the seat.
By then 1.1 million keys had been used. That is how [bug 71](71-memory-grows-with-leaves.md) shows when the other machines are near their limit of leaves, but the log does not say whether they were.

An independent reader saw the test of a hundred elections fail without the fix, and added `a_disk_that_has_missed_sixty_terms_keeps_a_retired_group_only_if_it_has_another_history`, in which the last copy of a write is still kept.
Rosters with endings of random lengths came out equal after each of 30,000 amendments, and trimming them again changed nothing.
With every ending in use, the roster measured 350 to 400 KB among 300 machines and 0.99 to 1.13 MB among 1,000 (0.94 to 1.07 MB with 32 terms each), so after about 2,000 retirements there it can pass the 1 MiB request in which a recovery sends it, as it could before.
[That has been fixed since](73-large-clusters.md#the-size-of-the-roster).

## Cost

The roster grows by at most 4,096 terms of about 12 bytes, and only after groups with more than 32 terms have retired. The report of a retirement grows by up to 6 KB. No format changed.

## Since then

What is left is the rule for every replica that cannot be compared: it is [set aside](../set-aside.md), listed and kept. The script no longer expects the machine to drop it, and demands that it is reported and can be saved.
