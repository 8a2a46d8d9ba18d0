# Bug 106: groups that were never born can stay for long

Status: fixed

## How it showed

In one run of the story `joins-default-watermark` of [the check of the promises](../promises-to-60e59e1e.md#where-the-two-runs-differ), all machines were killed just after a fifth had begun to join. After their restart only 8 of 10 groups served,
and `status` said that all was well. The other two, which seem to have been unborn and without keys, were given up after 56 s and not after 15. No client's answer was at fault.

## Cause

Only the roster's leader counts how long a group has been unborn, and a new leader begins again (`abandon_stillborn` in `machine/identity/roster_sync.rs`). In that run slow disks kept putting machines on probation.
The test shows that changes of leader are enough to keep such groups. We have not shown that they were the cause in that run.

## Fix

Every member of the roster's group keeps the count, and whichever leads acts on it. A member that has restarted begins again.

## Test

`unborn_groups_are_given_up_although_the_roster_changes_its_leader`, in `crates/sim/tests/sim/unborn_groups.rs`, failed before the fix.
