# Bug 12: a recovery on one forgotten disk made a healthy cluster erase itself

Status: fixed

## How it showed

An outside review moved a cluster to three new machines while one old machine was down, stopped it, and accepted a loss on the forgotten machine. Each new machine then
erased its directory as it started, and logged that it had been drained. None of 5,000 records was left.

## Cause

A new era of the roster took every number of the old era for spent, and a machine whose number was spent and not listed took itself for drained. Replicas were dropped by the same reasoning.

## Fix

Each era records where the numbers of the one before had got to (`roster/identity/era.rs`). A machine with a later number refuses the new roster, and stands aside with its data and its own history.
The machine that it called has the roster list it, so `status` names it. A group with a later number counts as lost with nothing salvaged, so its replicas on other machines are
[kept](17-retired-majority-takes-writes.md).

The review suggested that the recovered side stand aside instead. Then one spare that had joined just before a real loss could stop the recovered cluster. Both sides keep their data either way.

## Test

`a_recovery_on_a_forgotten_disk_leaves_the_machines_that_it_never_knew_their_cluster` in `crates/sim/tests/sim/unsalvaged.rs`. Without the fix the first new machine has erased itself.

## Tests that changed

- The script `rule11-roster-forgets-a-machine` expected the overlooked machine to leave by itself, which was this bug. It now demands that `status` reports it as standing aside, and then empties it.
- The simulator's operator accepts that an overlooked machine stands aside, as it did for a rival.

## Cost

A machine that joined in editions which were lost needs an operator to empty it. The roster has eight more bytes for each era.

## Second reading

An independent reader found no way round it by reading, and saw its test fail once an overlooked machine was let take the new roster. The outside review's script passes. The two changed tests now
demand that the machine keeps its data, and end with the same checks as before.
