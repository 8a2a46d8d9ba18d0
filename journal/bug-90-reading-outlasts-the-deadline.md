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
| by 69.3 s | The last log entry of the run is applied |
| 82.2 s | The deadline passes |
| 89.2 s | The reading comes to the leader of group 11, and finds the wider node |
| 90.6 s | The reading ends. It would have been repeated, but the deadline has passed |

A leaf that moves can be seen twice, or missed, in the same way. No write is lost by that and no answer is wrong, and neither an accepted loss nor an operator's word has a part in it.
The check that looks at the whole tree at one instant, four times a second and at every crash, found no overlap in this run.

## Fix

If the tree changed during the last reading, and that reading did not find it settled, the replicas are read once more. The second reading counts only if no replica has applied an entry since the deadline, so it shows the state that the cluster had reached in time.
The copies of interior nodes are not read again. The deadline, the faults and the workloads are unchanged, and so is every run in which `settle` succeeded before.

## Tests

Both are in `crates/sim/tests/settling.rs`, and the seed is in `failed-seeds.txt`.

- `a_leaf_that_moves_during_a_long_reading_is_neither_missed_nor_seen_twice` fails without the fix, with "no node covers these keys".
- `a_second_reading_does_not_excuse_a_move_after_the_deadline` fails if the second reading counts regardless of the deadline.

## Cost

None to the store.
