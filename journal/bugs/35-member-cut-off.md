# Bug 35: `status` was well with a member that was cut off

Status: fixed

## How it showed

An outside review cut one machine of three off from the other two, but not from the operator. It held none of 20,000 records, and `status` said "All is well". The guide's
test for going on with an upgrade passed, and stopping the next machine refused every key. The review's other case, groups of one or two, was fixed with [bug 13](13-group-of-one.md).

## Cause

A replica whose machine answered was sound by its own word. What its mates said of it was used only for machines that did not answer.

## Fix

In a group that serves, a voter is *out of touch* if it does not hear the leader, or if any mate does not hear it. That includes two followers that cannot reach each other, since they could
not replace their leader. `status` names the machine, and its groups count as under-replicated. A new silence earns another look, as an election does. `/readyz` and the metric `replica_sound`
now also need the replica to hear its leader. Before, one that was cut off and held no leaf could pass for ready.

## Test

`a_member_that_answers_the_operator_but_none_of_its_mates_is_reported` and `two_followers_that_cannot_reach_each_other_are_reported` in `sim/tests/sim/status.rs`. Without the fix,
`status` has no problem to report in either.

## Tests that changed

The made-up censuses of `census/src/diagnosis/tests.rs` had followers that did not hear their serving leader. They now do. No assertion changed.

## Cost

`status` takes one more look, of 200 ms, when a member is out of touch. A replica does not listen to its leader while it installs a snapshot, so it is reported then too.

## Second reading

An independent reader looked for false alarms. `status` said "All is well" in all of 228 runs on five machines under 3,000 operations a second with leaves of 16 records, and in all of 12 runs straight after `local up`.
The change to the made-up censuses loosens nothing.
