# Bug 412: a recovery stores a claim that had failed

An independent test of the core found it on real processes. A leader that was cut off logged a conditional write. The client's retry reached the next leader, and was told that the condition had failed. A recovery from the deposed leader's disk then stored the write, since it applies a survivor's whole log.

That disk is the same in a run in which the entry reached the next leader and was confirmed. So no rule that reads only the survivor is right in both. To judge the condition again does not help, since it holds at that place in that log.

We tried leaving out the conditional writes that the survivor did not know to be committed, and [stashing](318-last-write-is-overwritten.md#the-fix) them. A survivor that had restarted then left out its last import, so we exempted fills, and logged each commit of a conditional write at the next tick.
It still set back confirmed writes ([bug 452](452-recovery-drops-a-conditional-write.md)), which is worse and takes fewer faults. So we undid it, and the bug is open.

## A second attempt

If the recovery must keep the write (D54), the client must not be told that it failed. So we had the client end a failed condition as unknown whenever an earlier attempt was in doubt.
That breaks D117 after one lost reply, as `rule8-retry-of-a-conditional-write` showed, where the bug takes a partition and two lost disks. It also helps nobody: the client reads the key, finds the other claim, and the recovery stores its own all the same. We did not keep it.
A leader could do so only while a member is absent. But a deposed leader is as silent as a dead one, so each death of a leader would still leave its losing claims unknown.

## Why no protocol can fix it

Take three machines and any protocol. Stop a claim at the first moment at which some disk has its value, and cut that machine off with all that it was sending. The client retries at the other two.

| | First run | Second run |
|---|---|---|
| Meanwhile another client claims | another key | the same key |
| The retry must be served (D19), so it | is confirmed | fails (D116) |
| The two other disks are lost, and the recovery must | store the claim, which is confirmed and is on its survivor's disk (D54) | not store it (D116) |

The survivor has heard nothing since the cut, so its disk is the same in both, and the recovery does the same in both.

That also disposes of the design that we had left untried, a second round in which a majority syncs that the claim is committed. The survivor lacks that record in both runs, so the recovery would drop the last copy of a confirmed write in the first. To stash it only moves the choice to the merge that `status` advises, which would store the failed claim again. A first round without the value moves the cut to the second round, and changes nothing else.

So one of the three promises must give way. Giving up D54 was bug 452. Giving up D19 was the second attempt, which one fault is enough to show. This bug takes three.

An independent reader found the argument sound for D54 as it is worded. But the second round would give up less of it than bug 452 did: a claim would be confirmed only once two disks had its commit, and be set back only if both were lost, like a put beside a survivor that lags.

The scripts `known-412-*` are the second run, in formats 8 and 9. `rule11-claim-confirmed-by-the-next-leader` is the first, and differs from it in one key.

## The operator decides

The argument shows that no program can decide, and not that the recovery must guess. It now [lists such keys and waits](../merges.md), and the case is in the fault model. The scripts of the second run are now `rule11-failed-claim-*`, and `fault-model/412-failed-claim-waits-for-the-operator.py` stages it on real processes.
