# Bug 103: the simulated operator did not wait for groups that were never born

Status: fixed. The fault was in the simulator's check, and not in the store.

## How it showed

On `afdb252d`, seed 1584 failed with "following the advice does not help", although the recovery was over and `status` reported no problem.

## Cause

The founder of two new groups had been restarted before they had a leader. Such groups have no keys, and the roster gives them up after 15 s. The check demanded a leader for every group within twelve looks, which take about 11 s.
With more looks, the two groups were gone 18 s after the restart, and the seed passed.

## Fix

If nothing but unborn groups lack a leader at the last look, and `status` gives no command, the check waits those 15 s more. It then demands a leader for every group, and no command from `status`, as before. A group that has keys gets no more time than it had.
An independent reader confirmed that by reading, and pointed out that the last look at first left out the demand for no command.

## Test

On `afdb252d` the seed fails without this change and passes with it. It is in `failed-seeds.txt`, but later fixes have changed its course, and it now passes either way.
None of the seeds from 0 to 23,999 reaches the case in the present build, so no test in CI fails without the change.

## Cost

None to the store.
