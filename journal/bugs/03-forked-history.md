# Bug 3: a replica with another history kept its wrong leaves, and led

Status: fixed

## How it showed

An outside review let a copy from a cluster of one take writes, and then rejoin. Ten acknowledged records vanished, under "All is well".
Later, on real processes, a disk that had been left out of a restore gave the cluster its own `repair-after`, and stopped a group when one of its mates rebooted.

## Cause

Snapshots, acknowledgments, votes, the proof of a disk, page repair and followers' reads went by index and term, and rosters by edition. But a disk that has gone back
can have other entries under the same numbers.

## Fix

A leader signs the first entry of its term with its process's random number, and each replica keeps a running hash of those entries. All of the paths above compare that hash.
A replica that differs from its leader and is known to have lost data is emptied and rebuilt. Any other may be the last true copy, so it is *kept* (`replica/identity/fork.rs`): the finding is logged, and the replica takes no part,
reports as an empty disk, tells the copies nothing, and is never dropped or overwritten. What is too old to compare is kept too.

Each edition of the roster is signed with the same hash (`roster/identity/ancestry.rs`). Rosters that have forked never replace each other, and the machine that started later stands aside.

A machine that first returns after its groups were removed has no mate to be compared with. So the roster keeps the hashes of the last terms of each log that was handed over or salvaged (`roster/identity/endings.rs`), and a replica
with records is dropped only if those cover all that it knows to be committed.

## Test

`races::forks` runs two histories from one backup. Each test was seen to fail without its part of the fix. Independent readers found the faults of the second to the fifth row.

| Without the fix | Test |
|---|---|
| The other history's value was read | `an_old_disk_with_another_history_is_rebuilt_whole`, `a_sound_disk_with_another_history_is_kept_and_takes_no_part`, `a_page_is_not_mended_from_a_replica_with_another_history` |
| A recovery, or the repair of an unreadable leaf, used the kept replica | `no_loss_is_accepted_while_the_survivors_have_two_histories`, `a_kept_replica_is_not_read_as_an_older_copy` |
| The replica was dropped or overwritten | `a_kept_replica_is_not_dropped_when_another_takes_its_seat`, `a_kept_replica_outlives_a_restart_and_the_removal_of_its_group`, `a_replica_whose_group_was_removed_before_they_could_be_compared_is_kept_too`, `a_member_that_missed_many_terms_is_kept_if_it_has_another_history_and_catches_up_if_not`, `a_former_member_that_is_too_old_to_compare_is_kept` |
| The other roster spread, or a confirmed change had no effect | `a_roster_of_another_history_neither_spreads_nor_is_replaced`, `a_rosters_group_that_is_behind_the_roster_of_its_machines_has_lost_data` |
| A mate that rebooted was never proven, even by `vouch` | `a_kept_replica_does_not_hold_up_a_mate_that_reboots`, `an_operator_can_choose_a_history_after_a_witness_has_reported_the_other` |
| A replica that returned after a drain or an accepted loss was dropped | `a_disk_that_returns_after_a_drain_keeps_a_retired_group_if_it_has_another_history`, `tests/known-issues/fixed/03-other-history-outlives-a-loss.py` |
| The copies took in the other history's tree | `what_a_kept_replica_knows_of_the_tree_reaches_no_copy` |

`tests/known-issues/fixed/03-*` show the roster and the reboot on real processes. A reader found no way for the hashes of two honest replicas to differ, and nor did seeds 50000 to 50499 with a panic on any difference.

An independent reader took out eleven parts of the fix, one at a time, and a test failed for ten. The eleventh, the log record of a kept replica, now has `a_kept_replica_knows_that_after_a_crash`. That reader added the roster's endings.

A further reader checked those, and found one fault. Two runs of a recovery can leave two endings of one group, and a replica must agree with both. But the roster forgot the older first, and the later alone then let a replica
be dropped. A group whose first ending is forgotten now accounts for nothing (`a_group_is_not_accounted_for_by_its_later_ending_once_the_earlier_is_forgotten`). That was shown on the roster alone, and not on a cluster.
An honest disk had seemed not to be erased after a drain. The cause was the rig, which restarted the fourth machine with the founders' roster, so that it did not know its own address. The test now demands the erasure.

Another reader saw the test of the first ending fail without its rule, and found a gap in it. An ending passed for a group's first if all its earlier ones had been forgotten by then.
That takes several runs of one recovery, which between them note more endings than the roster keeps. The roster remembers for good which lost groups a run has read, so the ending of a later run is now never the first.
Without that, `a_later_run_does_not_account_for_a_group_whose_earlier_endings_are_all_forgotten` finds a replica accounted for whose history was not salvaged. This too was shown on the roster alone.
No format changed. In that case the group's replicas that hold records are now kept for an operator, whatever their history. A further reader, who only read this change, found no fault in it.

## Limits

Entries that the disk does not know to be committed, which are its last few, are overwritten or dropped like any uncommitted end of a log. Nothing can tell the two apart, and their loss is that of bug 5.

A machine that ran on through the restore also has the other history's facts in its copies, and passes them on. Those are hints (Rule 1), so they cost hops and no wrong answer.

## Cost

Format and protocol: about 12 bytes more in each Raft message, each line of a pulse and each rumour; 7 KiB or more in a group's row and in a snapshot; up to 3 KiB in the roster; one more kind of log record; up to 500 bytes in the roster for each group that was removed lately.
The roster keeps two endings for each machine and 64 more, which is at most about 330 KB among 300 machines. [All but the latest 512 are shorter](73-large-clusters.md#the-size-of-the-roster). Moving replicas or leaves adds none.
The roster gets an edition after each reboot of a member of its group.

Availability: a kept replica, and a machine that has stood aside, need an operator. So does a machine that was replaced, and returns after 512 further elections, or after 32 if its group has been removed (more since [bug 93](93-old-copy-of-a-retired-group.md)), or after the roster has forgotten that group's ending. A machine that stands aside counts as down,
so a mate that loses power meanwhile needs `vouch` (bug 64). After a start, a follower's facts reach the copies up to a second later.
