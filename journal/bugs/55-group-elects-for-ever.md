# Bug 55: a group that elected for ever was never taken for down, and filled every machine's searches

Status: fixed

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

## What we thought could not be fixed

For its first five seconds, a group whose disks had hung took writes and left them in doubt. We argued as follows. Two promises conflict here. D20 says that a range with no majority is refused cleanly in about two seconds.
B7 says that a range is served while two of its members have sound disks, and D27 that a cluster serves what it can. A sync that will return after three seconds and one that never will are the same
to every machine for those three seconds: the same messages, and the same bytes on every disk. So whatever the group does at two seconds, it does in both cases. If it refuses, it breaks B7 for the slow disk,
whose writes would have succeeded within the default timeout. If it does not, it breaks D20 for the hung one. And a write that is in the log cannot be refused later, since the sync may yet return.

We serve, and draw the line at the default timeout, beyond which no write could have succeeded. No data is at stake: a write in doubt is never called refused, and may be sent again. A leader could instead hold
later writes outside its log, and refuse them at their deadlines. That would leave fewer in doubt, but would keep D20 no better, and would add a sync to every slow write.

## Holding writes outside the log

That argument was wrong about the doubt, which is the part of D20 that costs a user something. The group need not choose at two seconds between refusing and serving: a write that waits outside the log can still end either way.
Nor had we measured the extra sync. Once a commit has been awaited for two seconds, we tried three things with a new write.

In the simulator, ten clients with timeouts of five seconds sent 200 puts a second in all, and both followers' disks were struck. The first row is out of 1,600 puts, and the others out of 6,000. Each figure is the mean of five seeds, with their range.

| | Log it, as before | Answer `BUSY` | Hold it for a second, then `BUSY` | **Hold it until its last second** |
|---|---|---|---|---|
| The disks hang: unknown | 1,010 | 410 | 431 | 410 |
| Syncs of 1.5 s: served | 5,720 (5,637 to 5,868) | 5,503 (5,013 to 5,881) | 5,794 (5,671 to 5,955) | 5,819 (5,637 to 5,957) |
| 2 s | 4,156 (3,001 to 4,861) | 4,257 (3,211 to 4,997) | 4,441 (3,551 to 5,505) | 3,958 (2,973 to 4,904) |
| 2.5 s | 2,628 (1,175 to 3,761) | 1,767 (1,130 to 2,504) | 2,182 (1,904 to 2,547) | 2,626 (1,931 to 3,816) |
| 3 s | 1,456 (540 to 2,616) | 720 (226 to 942) | 1,688 (456 to 2,944) | 1,191 (817 to 1,801) |

With syncs of one second, and with hangs that ended after 2.5, 3.5 and 4.5 s, all four served every put. The 410 are the writes of the first two seconds, which D20 allows for.
The chosen design served 5% fewer at 2 s and 18% fewer at 3 s, which may be the extra sync, but is well within the spread of the seeds. `BUSY` is simpler, but served half as many at 3 s, and each one spends from a client's retry budget.
A forwarded write is never held, since its search would end first and call it unknown. It gets `BUSY`, so that search asks again every 10 ms, as for any other busy leader. A held write is refused when the group has stalled, which is up to three seconds after it came.
[The patch](../patches/overdue-commits.patch), which applies to `bb46d761`, has the experiment and the designs that lost.

`no_write_is_left_in_doubt_once_a_commit_is_overdue_however_soon_its_sender_gives_up` covers short timeouts and forwarding. `tests/known-issues/fixed/55-first-seconds-of-a-stall.py` left its put in doubt just before the change, and passed 31 runs of 31 after it, ten of them at once on one core.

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

An independent reader confirmed on real processes that a put was left in doubt three seconds after two disks had hung, against D20. That has been [fixed since](#holding-writes-outside-the-log).

No test noticed if a displaced write was called refused and then applied. The code was right, and `a_write_that_gives_up_its_place_is_not_called_refused_if_it_may_still_apply` now fails if it is not. A second opinion on a dead range costs nothing from the retry budget.
`a_flood_for_a_dead_range_leaves_retries_for_a_healthy_one` sends 1,000 lookups a second to one, and a healthy put still gets its retries.
