# Bug 411: a recovery destroyed a survivor's unfinished copy

An independent test of the core found it on real processes. A member was catching up by a copy when the other two lost their disks. The recovery left out what it had fetched, and that was removed: `Intake::halt` abandoned the copy.

A halted replica now keeps its copy. When it is read, the fetched leaves take the place of the older ones (`Intake::salvage`).
A recovery still ranks survivors by their logs, so another survivor's older leaf can win. The replica is therefore kept for `remains` unless a log that was read had every state that the copy rests on. That asks for `remains` needlessly if it was the only survivor.

A copy is still given up when its source falls silent if the cluster is in format 7, which has no rows for it, or if the disk is full.

The test is `rule11-unfinished-copy-is-salvaged`.
The two scripts `known-411-*` show what is left. One passes in format 8, and the other with a disk that has room.
