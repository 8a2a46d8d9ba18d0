# Bug 18: a member that returned before the salvage was never read

Status: fixed

## How it showed

An outside review started an old member while a run waited for a second machine. It became a member of the successor, and dropped the 1,000 writes that only it had.

## Cause

A run read only the machines that had answered when it made its plan.

## Fix

Just before it salvages, a run asks every machine of the present roster, halts the replicas of those that have returned, records them as survivors, and reads them.
A member that returns later still is not read by that run, whose leaves are already being served. It keeps its replica for an operator to save
([bug 17](17-retired-majority-takes-writes.md)).

## Test

`a_member_that_returns_after_the_plan_is_read`, in `sim/tests/sim/salvage.rs`. Without the fix the latest records were absent.

## Cost

One more round of requests, which waits for one timeout if some machine drops packets.

## Second reading

An independent reader found no way round it by reading. The outside review's script passes. A member that returns later, with a log that is behind, could still lose the last copy of
some leaves: see [bug 17](17-retired-majority-takes-writes.md#second-reading).
