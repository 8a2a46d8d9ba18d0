# Bug 709: gRPC's `Where` said OK with no scans at a machine that was cut off

Status: fixed

Found by an independent record of requests under faults.

## How it showed

`Get` there gave `UNAVAILABLE` and `MAY_BE_CUT_OFF`. `Where` waited until its deadline, and gave `OK`, no scans and a gap.

## Cause

The client turned the refusal into a gap, which suits one that has asked every machine. The gateway's can ask only its own.

## Fix

The calls that gateways use pass that refusal on. A machine that may be cut off also refuses a lookup if all of its searches fail, even if it had candidates (bug [825](825-where-gives-up-at-a-machine-without-mates.md)).

## Cost

None.

## Test

`a_page_of_a_lookup_passes_on_the_refusal_of_a_machine_that_may_be_cut_off`, in `crates/client/tests/client/main.rs`.
