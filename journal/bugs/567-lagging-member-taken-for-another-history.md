# Bug 567: a member that has lagged since a `vouch` is taken for another history

Status: open. It has been seen only in the simulator, and lost no records there.

**Found by** a sweep of the seeds 99600000..99601600 on `31d331a2`, in the seeds 99600692 and 99600933. Both also fail without the fix of [bug 561](561-image-from-just-after-a-vouch.md).

**How it showed.** The roster's group never served again. One member was reported as forked, and another was known to have lost data.

**Cause.** Two members were vouched for while the third was away. The third came back, and recorded new claims for a majority before it had logged the leap. One of the two then returned on a disk from before those claims.
By the rule of [bug 499](499-later-disk-fences-restored-machines.md), that disk takes the claims for another history's, and says so in its heartbeat. The lagging member is then kept, and reports as an empty disk does.
The old disk later learns of the claims from the sound member, and admits its loss. But the finding is not withdrawn, so two of three voters count as having forgotten.

**Fix.** One attempt mended half of it, and was not kept. While only those two members are up, they look just as they do in bug 499, so the finding can only be withdrawn later.

**Test.** `known_567_an_image_does_not_stop_a_member_that_has_lagged_since_a_word` is expected to fail.

## The attempt

The first idea was to end the finding as soon as the replica that caused it admits a loss. We rejected that by reading. A member of a true second history admits a loss too if its disk is wiped, and the later disk would then bear witness again.
Nor is it enough that no heartbeat refutes the member, since a mate that has just started refutes nobody.

So we added a tagged field to the heartbeat, in about 35 lines. A sound replica without a leader *confirmed* the prefix that a mate had applied, if it had applied the same entries and then a leap.
A kept replica withdrew the finding once its prefix was confirmed, and every other voter was in touch, had its claims and refuted nothing.

| Case | Without the change | With it |
|---|---|---|
| Seed 99600933 | `MajorityForgot` for ever | `MayBeImage` from the same moment. The seed passes once the operator has vouched |
| Seed 99600692 | `Forked` for ever | The same |
| The test above | `Forked`, and the group is down | `MayBeImage`, and the group is down until `vouch`. Then all three have the records |
| A true later disk, whose two mates then lose their disks | Not run | It stays kept |

The other tests of `races/forks.rs` passed. The suites of the simulator and the scenarios were not run, and neither were real nodes. Two of our guesses were wrong.

- **The group would serve by itself.** In the test, the lagging member has rebooted beside a disk that has lost data, so Rule 9 wants a word for it. It needs that word also if the old disk meets the sound member first, and nobody is kept.
  So the test asks for too much. A fix can only bring the member from `Forked` to `MayBeImage`, and the test should then vouch for it.
- **Both seeds have one cause.** In 99600692, the lagging member rebooted while another ran with its volume unmounted. Both claimed, and the third machine, which had just gone down, recorded neither claim. The real disk did not either.
  So both mates refute the member for good, and one of them does so although it has admitted a loss. That is what the later disk of bug 499 looks like, even with all three up. One try to stage this in a test of three machines failed.

We left the change out because it adds to the protocol, mends one seed of two, and still leaves the group waiting for an operator.

## The rest of the sweep

Of the 1,600 seeds, four failed. One is [bug 566](566-activation-recorded-before-the-seal.md). In 99600916, a machine kept a stash of about one record after a fork, and `status` gave the `remains` command for it until the run ended.
That is a fault of the simulated operator, and not of the product.

The seed has keys of 1 KiB, so the 13 ranges that the fork rebuilt did not fit the roster's bound of 16 KiB, and `Ranges::covering` joined them into 7. Two machines had four stashes of seven leaves in all.
Each of those leaves overlaps a joined range, and none overlaps a range that was really rebuilt. The machines have only the roster's list, so they rightly keep the stashes and report them.
But `save_stashes` in `crates/sim/src/world/settle.rs` goes by the exact ranges, and so never runs the command. It should go by the roster's list where that was widened. It is unchanged, so the seed still fails.
