# Bug 87: `status` gave no `vouch` while the third member was cut off

Status: fixed

## How it showed

An independent check cut one of three machines off from its mates, but not from the operator. A second then lost power and returned. The two waited, as [bug 64](64-refusal-after-a-power-loss.md) says,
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

Both tests of `crates/sim/tests/sim/cut_off_witness.rs` fail without the fix. The second restores an image, and is advised to vouch for it if only the comparison of logs is taken out.
`crates/census/src/diagnosis/tests.rs` has the answers that do and do not show a loss, and a machine that has only just started.

## Cost

A replica's status has one more field, so `status` and the nodes must be of the same build. For a moment after a partition or a pause ends, `status` may still ask for a word that is no longer needed.

## Second reading

An independent reader confirmed that both tests fail without the fix, and found two runs in which following the new advice forked a group's history. Both are repaired, and have tests in `cut_off_witness.rs` that failed before.

- The member that was cut off held the token of a clean stop. `status` asked for a word for the owner, which was true of its disk, and did not say that it also attests that the holder is down. The holder went on giving out
  the owner's last report, which later proved a single image of the third machine. `status` now withholds the command, and says to mend the network or restart the holder
  (`no_word_is_asked_for_while_a_cut_off_holder_speaks_for_the_machine`). It cannot do so for a holder that it does not reach, of which the guide to operations now warns.
- A deposed leader's long log of an old term passed for one with the entry that the witness had applied, if the witness also had an entry that it had not applied. So `status` asked for a word for an image that it could have
  known to be old. It now compares terms too (`a_long_log_of_an_old_term_does_not_hide_an_image`).

A replica's status has two more fields for these repairs. A witness that has logged a write, and never heard that it was committed, still shows nothing. Then only the operator's word protects that write.

## Reading of those two repairs

Another reader confirmed that both new tests fork a history without the repairs. That reader found no further fork, no sound cluster whose disks are called old, and no case with no way forward: mending the network ends the wait,
and so does a word after the holder's restart, clean or not. The advice had two faults, which are repaired, with tests that failed before.

- With the owner's word withheld, `status` still gave a command for the third machine or its roster, which could make no majority. It now asks for no word for a group unless those that it may ask for suffice
  (`no_word_is_asked_for_that_is_useless_without_a_withheld_one`).
- It said "Do not vouch yet", and to restart the holder, where no word could follow: for an empty disk, for one that the line before called old, and for an owner that was itself cut off while the holder's groups served
  (`no_restart_of_the_holder_is_asked_for_unless_a_word_would_follow`).

A further reader saw both tests fail without these two changes, and by reading found no word that they newly ask for a disk. Whenever they drop a command, a line "Do not vouch" remains, and says what to do.

The line about a holder looked only at the owner's disk. So it still asked for a restart that led to no word, if another disk that the majority needs was called old. That takes a holder that lags when it is given the token,
and an owner that has applied writes which the third machine has forgotten. The line still says not to vouch for the owner, but now offers the restart only if a majority could be made without the disks that are called old.
`no_restart_of_the_holder_is_asked_for_if_the_other_disk_is_old` fails without that. Only the text changed: the same words are asked for, and the same are withheld.

An independent reader found no fault in that, by reading. With no disk barred, `needs_word` answers as it did, so no line "Do not vouch" is lost, and `advice` does not call it. If a majority needs two owners whose holders are cut off,
each line offers its own restart, and a word follows only after both.

## A partition in one direction

Another reader forked a history by following the advice beside a holder that heard the owner, and whose own messages were lost. A holder accepts a new process only once that has answered its challenge, so it went on giving out
the owner's last report. But it did not call the owner silent, so `status` asked for the word. The word is now withheld unless each of the two is known to hear the other.
`no_word_is_asked_for_while_a_holder_that_is_cut_off_one_way_speaks_for_the_machine` had two leaders in one term without that.

A further reader found that this test, and the one with a holder that is cut off both ways, had come to pass with the rule taken out. They showed harm through an image of the third machine, which [a last report no longer proves](05-restored-image.md#an-image-that-only-the-holder-knew-of).
The rule is still needed, since the holder would confirm the token to an image of the owner. Both tests now restore that image too, and have two leaders in one term without their halves of the rule.
