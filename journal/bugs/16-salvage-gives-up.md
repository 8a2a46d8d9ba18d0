# Bug 16: ten seconds of read errors made the salvage give up everything

Status: fixed

## How it showed

An outside review failed the only survivor's reads for ten seconds. The run passed over every leaf and exited with 0, and the survivor dropped the only copy.

## Cause

A leaf that could not be read for three seconds was replaced by an older copy, or by an empty leaf, and the run concluded.

## Fix

Such a range stays without an owner, unless a replica with the same log supplies it. The run salvages the rest, records the unreadable ranges in the roster, and exits with 4.
`--unreadable` gives up only the leaves that an earlier run recorded and that still cannot be read. `status` explains the flag, and adds it to its command.

`delete --unreadable` read an older copy with the same code, and emptied a leaf whose older copy failed to read. It now leaves that leaf and exits with 4, unless `--without` names the machine.

## Test

In `sim/tests/sim/salvage.rs`: `read_errors_that_pass_cost_no_records`, `an_older_copy_does_not_stand_in_for_a_leaf_that_cannot_be_read` and
`damaged_leaves_are_given_up_only_by_the_flag`. Without the fix the first run of each succeeded. So it did in
`a_leaf_is_not_emptied_because_its_older_copy_fails_to_read_for_a_while`, in `sim/tests/sim/damage.rs`.

## Cost

A survivor with a damaged page takes two runs, and no data moves between groups until the second. The roster changed its format, and the command has a new flag.

## Second reading

An independent reader saw `read_errors_that_pass_cost_no_records` fail once the flag covered leaves that no run had shown. The outside review's script passes. But many hung reads made
sound leaves seem unreadable, so that the flag gave them up: see [bug 27](27-hung-read-blocks-recovery.md#second-reading).
