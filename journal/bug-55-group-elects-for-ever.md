# Bug 55: a group that elected for ever was never taken for down, and filled every machine's searches

Status: partly fixed

## How it showed

An outside review killed one member of a group and hung the disk of another. Keys that the group had handed on could not be found, and 6,000 lookups a second of its own keys made a
healthy machine refuse nearly half of the puts to healthy groups. Two hung disks under a live leader did the same.

## Cause

Members that hear each other said "electing", or named a leader, for as long as that lasted. So no machine took the group for down, and every search waited its whole 1.2 s. A machine has 4,096 searches, and refused the next.

## Fix

- A replica judges its group by the result (`replica/stall.rs`). It has *stalled* if it has waited five seconds for a leader or a commit, or if hung disks are known to leave it without a majority.
  Its members then tell searches that it has no majority, so they are refused at once or go round by the survey. A leader that can still confirm reads serves those, and refuses writes cleanly as `UNAVAILABLE`.
- With no search to spare, a machine ends an old one for the group that has the most, and takes the new one. This holds whatever keeps searches waiting: the first five seconds of a stall, or a run whose giver died in mid-handoff.
- A leader with a backlog of writes no longer refuses a descent through its interior nodes. That needs no entry, and the key below may be in a healthy group.

For the first five seconds a stalled group cannot be told from a slow one. Its own requests then end as `BUSY`, or in doubt if they reached its leader. The same `BUSY`, after 1.2 s, remains for
a run whose giver died while handing it back to a group that once held it.

## Test

In `crates/sim/tests/dead_ranges.rs`. Without the fix:

- `a_group_that_elects_for_ever_is_refused_and_searches_go_round_it` got `BUSY` for a healthy key.
- `a_leader_that_can_commit_nothing_refuses_writes_cleanly_and_still_serves_reads` left its write in doubt after 1.2 s.
- `searches_that_wait_for_one_group_leave_room_for_those_of_the_others` had a healthy put refused.

## Cost

A group that needs more than five seconds for one election or commit is refused meanwhile, where its requests used to wait. A forwarded write that is ended to make room is in doubt if its query was out. Heartbeats have two more flags.

## Second reading

An independent reader confirmed on real processes that a put is left in doubt three seconds after two disks have hung, against D20. `tests/known-issues/55-first-seconds-of-a-stall.py` shows it. A shorter patience would refuse
groups whose disks are only slow (B7). The run whose giver died has no test.

No test noticed if a displaced write was called refused and then applied. The code was right, and `a_write_that_gives_up_its_place_is_not_called_refused_if_it_may_still_apply` now fails if it is not. A second opinion on a dead range costs nothing from the retry budget.
`a_flood_for_a_dead_range_leaves_retries_for_a_healthy_one` sends 1,000 lookups a second to one, and a healthy put still gets its retries. A range that stays `BUSY` does use that budget, which is part of bug 56.
