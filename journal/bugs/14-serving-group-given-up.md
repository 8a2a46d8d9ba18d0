# Bug 14: a recovery destroyed a serving group that only the operator could not reach

Status: fixed

## How it showed

An outside review hid three healthy machines of nine from the operator's computer. `vouch --accept-loss` exited with 0, and the three dropped their records.

## Cause

The plan asked only a group's own replicas whether it had a leader, and none of those answered.

## Fix

Every machine that answers tries a linearizable read of each named group, before the wait for silent members and again after it. One success refuses the run, with exit code 3.

`status` had called such a group stopped, and advised the command. It now has three machines try the group, and says that it serves but cannot be reached from here.
That also ends its false alarm when only a group's leader cannot be dialled, which was a part of bug 44.

## Test

`a_group_that_only_the_operator_cannot_reach_is_not_given_up`, in `sim/tests/sim/salvage.rs`. Without the fix the run succeeded.
In `status_does_not_take_a_group_that_only_the_operator_cannot_reach_for_stopped`, `status` said that the keys were refused.

## Cost

The plan sends two more requests to each machine for each named group. While a group is stopped, `status` may take a quarter of its timeout longer.

## Second reading

An independent reader found no way round it by reading, and saw its test fail with the tries ignored. The outside review's script passes.
