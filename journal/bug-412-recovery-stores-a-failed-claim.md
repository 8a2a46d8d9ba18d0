# Bug 412: a recovery stores a claim that had failed

An independent test of the core found it on real processes. A leader that was cut off logged a conditional write. The client's retry reached the next leader, and was told that the condition had failed. A recovery from the deposed leader's disk then stored the write, since it applies a survivor's whole log.

That disk is the same in a run in which the entry reached the next leader and was confirmed. So no rule that reads only the survivor is right in both. To judge the condition again does not help, since it holds at that place in that log.

We tried leaving out the conditional writes that the survivor did not know to be committed, and [stashing](bug-318-last-write-is-overwritten.md#the-fix) them. A survivor that had restarted then left out its last import, so we exempted fills, and logged each commit of a conditional write at the next tick.
It still set back confirmed writes ([bug 452](bug-452-recovery-drops-a-conditional-write.md)), which is worse and takes fewer faults. So we undid it, and the bug is open.

The scripts `known-412-*` show it in formats 8 and 9.
