# Bug 567: a member that has lagged since a `vouch` is taken for another history

Status: open. It has been seen only in the simulator, and lost no records there.

**Found by** a sweep of the seeds 99600000..99601600 on `31d331a2`, in the seeds 99600692 and 99600933. Both also fail without the fix of [bug 561](bug-561-image-from-just-after-a-vouch.md).

**How it showed.** The roster's group never served again. One member was reported as forked, and another was known to have lost data.

**Cause.** Two members were vouched for while the third was away. The third came back, and recorded new claims for a majority before it had logged the leap. One of the two then returned on a disk from before those claims.
By the rule of [bug 499](bug-499-later-disk-fences-restored-machines.md), that disk takes the claims for another history's, and says so in its heartbeat. The lagging member is then kept, and reports as an empty disk does.
The old disk later learns of the claims from the sound member, and admits its loss. But the finding is not withdrawn, so two of three voters count as having forgotten.

**Fix.** None was tried, for want of time. While only those two members are up, they look just as they do in bug 499. The finding would have to end when the replica that caused it admits a loss.

**Test.** `known_567_an_image_does_not_stop_a_member_that_has_lagged_since_a_word` is expected to fail.

## The rest of the sweep

Of the 1,600 seeds, four failed. One is [bug 566](bug-566-activation-recorded-before-the-seal.md). In 99600916, a machine kept a stash of about one record after a fork, and `status` gave the `remains` command for it until the run ended.
The simulated operator seems not to have run that command. We did not trace why the stash was made.
