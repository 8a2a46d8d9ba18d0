# Bug 412: a recovery stores a claim that had failed

An independent test of the core found it on real processes. A leader that was cut off logged a conditional write. The client's retry reached the next leader, and was told that the condition had failed. A recovery from the deposed leader's disk then stored the write, since it applies a survivor's whole log.

That disk is the same in a run in which the entry reached the next leader and was confirmed. So no rule that reads only the survivor is right in both. To judge the condition again does not help, since it holds at that place in that log.

We tried leaving out the conditional writes that the survivor did not know to be committed, and [stashing](bug-318-last-write-is-overwritten.md#the-fix) them. A survivor that had restarted then left out its last import, so we exempted fills, and logged each commit of a conditional write at the next tick.
It still set back confirmed writes ([bug 452](bug-452-recovery-drops-a-conditional-write.md)), which is worse and takes fewer faults. So we undid it, and the bug is open.

## A second attempt

If the recovery must keep the write (D54), the client must not be told that it failed. So we had the client end a failed condition as unknown whenever an earlier attempt was in doubt.
That breaks D117 after one lost reply, as `rule8-retry-of-a-conditional-write` showed, where the bug takes a partition and two lost disks. It also helps nobody: the client reads the key, finds the other claim, and the recovery stores its own all the same. We did not keep it.
A leader could do so only while a member is absent. But a deposed leader is as silent as a dead one, so each death of a leader would still leave its losing claims unknown.

What is left is a second round: a conditional write takes effect only once a majority has synced that it is committed, and a recovery leaves out those of which its survivor has no such record. No read may see it earlier either, so every later entry of its group would wait for that round too.
It needs a new format, and D54 could no longer say that a write which reached the survivor's disk is kept. We have not built it.

The scripts `known-412-*` show it in formats 8 and 9.
