# Bug 14: a recovery destroyed a serving group that only the operator could not reach

Status: fixed

## How it showed

An outside review hid three healthy machines of nine from the operator's computer. `vouch --accept-loss` exited with 0, and the three dropped their records.

## Cause

The plan asked only a group's own replicas whether it had a leader, and none of those answered.

## Fix

Every machine that answers tries a linearizable read of each named group, before the wait for silent members and again after it. One success refuses the run, with exit code 3.

## Test

`a_group_that_only_the_operator_cannot_reach_is_not_given_up`, in `sim/tests/salvage.rs`. Without the fix the run succeeded.

## Cost

The plan sends two more requests to each machine for each named group.
