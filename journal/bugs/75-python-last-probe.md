# Bug 75: Python's last probe hid the reason for a refusal

Status: fixed

## How it showed

An outside review saw `test_a_client_does_not_follow_its_address_into_another_cluster` fail in one of five runs. The error said that a machine "did not answer", although it had said many times that it was in another cluster.

## Cause

The last probe of a call gets only the time that is left. Its timeout replaced the reason. All the threads of a client also shared that one reason.

## Fix

Each call keeps its own reason, and a silence never replaces what a machine said (`Trouble` in `_machines.py`).

## Test

`test_a_probe_that_runs_out_of_time_does_not_hide_what_a_machine_said` in `clients/python/tests/test_other_clusters.py` lets only the first probe through. Without the fix the error says "did not answer".

## Tests that changed

`test_budget.py` passes the new argument of `attempts`. Its assertion is the same.

## Cost

None.

## Second reading

An independent reader read the change and found no fault. The assertion in `test_budget.py` is unchanged.
