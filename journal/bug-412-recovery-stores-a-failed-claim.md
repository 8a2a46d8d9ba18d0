# Bug 412: a recovery stored a claim that had failed

An independent test of the core found it on real processes. A leader that was cut off logged a conditional write. The client's retry reached the next leader, and was told that the condition had failed. A recovery from the deposed leader's disk then stored the write, since it applies a survivor's whole log.

That disk is the same in a run in which the entry reached the next leader and was confirmed. So the recovery can neither store the write nor destroy it.
It now leaves out the conditional writes that the survivor does not know to be committed, and the survivor [stashes](bug-318-last-write-is-overwritten.md#the-fix) the leaves as its whole log would have made them.

Format 8 logs such a write as a plain put, so the fix needs `Command::Conditional` of format 9, and works only after `upgrade finalize`.
At first a survivor that had restarted left out its last import too, however long ago that was. So fills are exempt, since nobody is told that one failed, and a replica logs at its next tick that a conditional write is committed.
The cost is that sync in an idle group, and that the conditional writes and add-only puts of the last moments before a loss may have to be brought back with `remains`. A merge of that stash would also store the claim that failed.

The tests are `rule11-failed-claim-is-not-salvaged`, which failed before, and `rule11-confirmed-claim-is-salvaged`.
The script `known-412-*` shows the bug in format 8.
