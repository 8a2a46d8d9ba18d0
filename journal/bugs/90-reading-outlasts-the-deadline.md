# Bug 90: the simulator took one node that moved during a long reading for two

Status: fixed. The fault was in the simulator's check, and not in the store.

## How it showed

Seed 74005305 failed on `7ea64a3` with "two nodes cover these keys: version 23.2 in group 11 and version 22.1 in group 3", on level 6. It looked as if two groups had kept the same keys for good.

## Cause

They never had them at the same time. `World::settle` allows a healed cluster 30 s, and judges it by reading every replica from its disk, a page at a time. This seed has slow disks, frames of 600 bytes and a large tree, so one reading took 28.7 s.

| Time | |
|---|---|
| 52.2 s | Every machine loses power. The 30 s begin. The restart ends the hold on moves, so sparse interior nodes move to their neighbours and merge |
| 61.9 s | No work is pending, and the reading begins. It finds the node in group 3 |
| by 65.0 s | The node has moved to group 11, and its left neighbour has absorbed it |
| by 69.5 s | The last log entry of the run is applied |
| 82.2 s | The deadline passes |
| 89.2 s | The reading comes to the leader of group 11, and finds the wider node |
| 90.6 s | The reading ends. It would have been repeated, but the deadline has passed |

A leaf that moves can be seen twice, or missed, in the same way. No write is lost by that and no answer is wrong, and neither an accepted loss nor an operator's word has a part in it.
The check that looks at the whole tree at one instant, four times a second and at every crash, found no overlap in this run.

## Fix

If the tree changed during the last reading, and that reading did not find it settled, the replicas are read once more. The second reading counts only if no replica has applied an entry and no copy has changed since the deadline, so it shows the state that the cluster had reached in time. Every group must also still be whole, with no work left.
The copies of interior nodes are not read again. The deadline, the faults and the workloads are unchanged, and so is every run in which `settle` succeeded before.

## Tests

They are in `crates/sim/tests/sim/settling.rs`, and the seed is in `failed-seeds.txt`.

- `a_leaf_that_moves_during_a_long_reading_is_neither_missed_nor_seen_twice` fails without the fix, with "no node covers these keys".
- `a_second_reading_does_not_excuse_a_move_after_the_deadline` fails if the second reading counts regardless of the deadline. It passes with the old check, as it should.
- `a_second_reading_does_not_excuse_a_follower_that_never_catches_up` fails if the groups and their work are not looked at again.

## Cost

None to the store.

## Second reading

An independent reader replayed the seed on `7ea64a3` with extra tracing, and confirmed the cause. The reading found the node in group 3 at 62.3 s. From 65.0 s on only group 11 had those keys, and the reading did not find
the node on the other replicas of group 3, which it came to later. The seed's trace with the fix is the same up to 90.6 s, where it takes the second reading. A change to the protocol can end that, so the tests above are what guards the case.

A lasting overlap or gap cannot pass, since the second reading is judged by the same rules, and so is the whole tree four times a second. But the fix as first written was weaker than the old check in two ways, and both are repaired.

- **It took a cluster that was stuck for one that had finished.** Neither applies an entry. With the link between two machines cut for good, a follower never caught up and its machine stayed missing. The old check failed that run, and the new one passed it.
- **Copies could converge late,** since they need no log entry. With `settle` altered to hold relays until just after the deadline, on six machines, the old check failed and the new one passed. It now fails again.
  No test keeps this case, because `settle` itself ends every hold on relays.

The old check failed those two runs only because it had seen the move half done. One limit is therefore as it always was: a first reading that begins in time and finds nothing wrong is accepted, however late it ends,
and the groups are not looked at again after it. With another link cut, both the old and the new check pass the run.
