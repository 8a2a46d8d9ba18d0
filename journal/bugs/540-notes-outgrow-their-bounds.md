# Bug 540: notes of removals could outgrow a node's memory and a full disk's reserve

Status: fixed.

**Found by** a review of the [notes of why records went](../why-a-record-went.md). An independent test of full disks then showed it: after about 1,700 deletes of long keys, puts stayed refused in 5 of 9 runs, although every record had been deleted. With the fix they were served in 5 of 5. One node of the three stayed full in four of those, as in 3 of 9 runs before there were notes. That looks like [bug 62](62-full-disks.md), but we did not find out whether the notes' rows make it likelier.

**Cause.** A group's notes take up to 8.5 MiB when encoded, and about three times that in memory. They were part of the group's row, which every checkpoint writes again, while a full disk may have only 1 MiB for the checkpoint that frees its pages. The cache did give way to them, since the process's memory is measured. But nothing bounded those of all a node's groups together.

**Fix.** Each note has a row, and a checkpoint writes only those that changed. The notes count as metadata. Deletes add them and must not be refused, so a machine whose notes pass a quarter of its memory for metadata shrinks those of its largest group. It does so without the log: replicas need not have the same notes, since any of them errs only towards keeping a record in a backup. A larger reserve would not have done, as that is at most a sixteenth of the disk.

**Test.** Those of `crates/protocol/src/machine/races/removal_notes.rs`.

**Cost.** A delete adds a row to the next checkpoint, and later removes one. A node keeps fewer notes once they take 34 MiB and three sixteenths of its cache, divided among its shards. A snapshot still sends a group's notes at once.
