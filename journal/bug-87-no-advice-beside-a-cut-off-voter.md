# Bug 87: `status` gave no `vouch` while the third member was cut off

Status: fixed

## How it showed

An independent check cut one of three machines off from its mates, but not from the operator. A second then lost power and returned. The two waited, as [bug 64](bug-64-refusal-after-a-power-loss.md) says,
and a `vouch` made them serve at once. But `status` said "It is electing a leader", and gave no command. That breaks D53 and D89. Nothing was lost.

## Cause

The advice took every machine that answered the operator for one that its mates could hear. A replica's status did not say whom it hears while its group has no majority.

## Fix

Each replica now names the voters that its machine does not hear, once that has run for a second. `status` names the partition, and looks for a word that would let a majority serve whose members all hear each other.
A partition is never a ground for accepting a loss.

Unlike a machine that is down, one that is cut off can show that the word would be false. If it has applied an entry, or knows a leader, that a majority of the voters lack, then one of their disks has gone back in time.
`status` then says not to vouch for the unproven ones among them, and leaves those out of every command. The same now holds beside a member whose disk has hung, where the word used to be asked for regardless.
An entry that the member has only logged shows nothing, since a leader that is cut off goes on logging. The `vouch` command itself still takes the operator's word.

## Test

Both tests of `crates/sim/tests/cut_off_witness.rs` fail without the fix. The second restores an image, and is advised to vouch for it if only the comparison of logs is taken out.
`crates/census/src/diagnosis/tests.rs` has the answers that do and do not show a loss, and a machine that has only just started.

## Cost

A replica's status has one more field, so `status` and the nodes must be of the same build. For a moment after a partition or a pause ends, `status` may still ask for a word that is no longer needed.
