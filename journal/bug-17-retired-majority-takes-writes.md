# Bug 17: a retired majority served on, and what it acknowledged was destroyed

Status: partly fixed

## How it showed

An outside review had two members of three miss a recovery: behind a partition, restarted together while the others were down, or restarted after the cluster had moved. They answered with
overwritten values and acknowledged puts. When they heard of the recovery they dropped those puts, and `status` said "All is well".

## Cause

A halted replica was dropped as soon as the recovery had ended, whether or not the recovery had read it.

## Fix

The roster keeps for good how far each lost group's log was salvaged (`roster/remains.rs`). A replica that goes further stays on its disk. `status` lists it as a problem until
`rightlink remains` has saved it as a backup or discarded it.

## Test

`crates/sim/tests/unsalvaged.rs`: without the fix, nothing is reported or kept in `what_a_retired_majority_acknowledges_behind_a_partition_is_kept_and_reported`, nor in the tests of a returning
member, a drained one, and a second run. `writes_that_only_a_returning_member_has_are_saved_by_the_advised_command_and_restored` runs the commands on real processes.

## Tests that changed

Four scripts (`rule11-better-disk-returns`, `-handoff-to-a-sealed-group`, `-old-members-return-together` and `-returns-to-dead-neighbours`) and the seeds'
recoveries expected old members to drop records that nobody had read. They now save those replicas as `status` advises, the scripts with an exact count of keys, and end with the same checks as before.

## Cost

A member that returns with even one more log entry than was salvaged needs an operator's command, and its disk space until then. The roster has a few more bytes for each group that was ever lost.
