# Bug 19: `status` advised draining the machine that had the last copy

Status: fixed

## How it showed

An outside review let a dead machine be replaced, and then destroyed its old group. `status` advised draining the machine, `drain` agreed, and the machine erased the only copy of 1,000 records at its next start.

## Cause

The advice and the drain looked only at the present members of groups. A removed machine erased itself on the roster's word, however long after the drain.

## Fix

- While a group of the tree has no majority, or a recovery is open, `status` advises bringing such a machine back, and `drain` refuses any machine that does not answer.
- A removed machine drops a replica by the same rules as any other: when the group's leader has dismissed it, the group has retired, or a recovery has read at least as much. It erases itself only
  when no replica is left. Until then it runs on, and has the roster list it so that `status` can report what it keeps. That also covers a machine which was drained before the loss.

## Test

In `crates/sim/tests/sim/unsalvaged.rs`: `status_does_not_advise_draining_a_machine_that_may_have_the_last_copy`, which finds the old advice without the fix, and
`a_drained_machine_does_not_erase_its_copy_of_a_group_that_has_no_leader`, in which the machine has erased itself. `a_silent_machine_is_not_drained_while_a_group_has_no_majority`,
in `crates/cli/tests/processes/drain.rs`, tests the refusal.

## Cost

A dead machine cannot be drained during an outage. A drained machine that reaches no leader of an old group does not exit until it does. The roster lists up to 256 such machines, and `status` asks them too.

## Second reading

An independent reader found that "a recovery has read at least as much" and "the group has retired" are no proof that the copy still exists. See [bug 17](17-retired-majority-takes-writes.md#second-reading) for the cases and their fix,
which applies to drained machines too. On real processes, a drained machine kept its unsalvaged replicas through a restart, and erased itself only after they were saved.
