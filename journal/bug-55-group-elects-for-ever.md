# Bug 55: a group that elected for ever was never taken for down, and filled every machine's searches

Status: partly fixed

## How it showed

An outside review killed one member of a group and hung the disk of another. Keys that the group had handed on could not be found, and 6,000 lookups a second of its own keys made a
healthy machine refuse nearly half of the puts to healthy groups. Two hung disks under a live leader did the same.

## Cause

Members that hear each other said "electing", or named a leader, for as long as that lasted. So no machine took the group for down, and every search waited its whole 1.2 s. A machine has 4,096 searches, and refused the next.

## Fix

- A replica judges its group by the result (`replica/raft/stall.rs`). It has *stalled* if it has waited five seconds for a leader or a commit, or if hung disks are known to leave it without a majority.
  Its members then tell searches that it has no majority, so they are refused at once or go round by the survey. A leader that can still confirm reads serves those, and refuses writes cleanly as `UNAVAILABLE`.
- With no search to spare, a machine ends an old one for the group that has the most, and takes the new one. This holds whatever keeps searches waiting: the first five seconds of a stall, or a run whose giver died in mid-handoff.
- A leader with a backlog of writes no longer refuses a descent through its interior nodes. That needs no entry, and the key below may be in a healthy group.
- A group that was being handed back a run that it once held told searches to wait for it, even if the giver had died. It now says so only for the 250 ms in which it expects the run, like any other receiver (`redirect` in `replica/serve.rs`).

## What cannot be fixed

For its first five seconds, a group whose disks have hung takes writes and leaves them in doubt. Two promises conflict here. D20 says that a range with no majority is refused cleanly in about two seconds.
B7 says that a range is served while two of its members have sound disks, and D27 that a cluster serves what it can. A sync that will return after three seconds and one that never will are the same
to every machine for those three seconds: the same messages, and the same bytes on every disk. So whatever the group does at two seconds, it does in both cases. If it refuses, it breaks B7 for the slow disk,
whose writes would have succeeded within the default timeout. If it does not, it breaks D20 for the hung one. And a write that is in the log cannot be refused later, since the sync may yet return.

We serve, and draw the line at the default timeout, beyond which no write could have succeeded. No data is at stake: a write in doubt is never called refused, and may be sent again. A leader could instead hold
later writes outside its log, and refuse them at their deadlines. That would leave fewer in doubt, but would keep D20 no better, and would add a sync to every slow write. We have not built it.

## Test

In `crates/sim/tests/sim/dead_ranges.rs`. Without the fix:

- `a_group_that_elects_for_ever_is_refused_and_searches_go_round_it` got `BUSY` for a healthy key.
- `a_leader_that_can_commit_nothing_refuses_writes_cleanly_and_still_serves_reads` left its write in doubt after 1.2 s.
- `searches_that_wait_for_one_group_leave_room_for_those_of_the_others` had a healthy put refused.
- `a_leaf_whose_group_died_while_handing_it_over_is_refused_promptly` got `BUSY` after 1.2 s, which a client repeats until its deadline.

## Cost

A group that needs more than five seconds for one election or commit is refused meanwhile, where its requests used to wait. A forwarded write that is ended to make room is in doubt if its query was out. Heartbeats have two more flags.
A search for a run that takes over half a second to be handed back begins again from the root, as it always did for a run that goes to a new group.

## Second reading

An independent reader confirmed on real processes that a put is left in doubt three seconds after two disks have hung, against D20. `tests/known-issues/55-first-seconds-of-a-stall.py` shows it.

No test noticed if a displaced write was called refused and then applied. The code was right, and `a_write_that_gives_up_its_place_is_not_called_refused_if_it_may_still_apply` now fails if it is not. A second opinion on a dead range costs nothing from the retry budget.
`a_flood_for_a_dead_range_leaves_retries_for_a_healthy_one` sends 1,000 lookups a second to one, and a healthy put still gets its retries.
