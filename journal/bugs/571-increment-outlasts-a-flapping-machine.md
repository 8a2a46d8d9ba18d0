# Bug 571: `backup --incremental` did not end while a machine came and went

Status: fixed. It came with the fix of [bug 570](570-increment-stops-among-dead-ranges.md), and no release has it.

**Found by** an independent test of that fix.

**How it showed.** Two of five machines were dead, and a third was restarted or paused again and again. The command still ran after 300 s, in four runs of four. It saved the readable keys meanwhile.

**Cause.** A range renewed the command's patience if the last pass had not found it held back. So every relapse did.

**Fix.** Each range renews it only once in a command. We considered counting only keys that were never refused, but one refusal of all keys would then hide the progress through a run of damaged leaves.

A later reading found that a range with new bounds still counted as new, so edges that moved between relapses could renew it for ever. A range now counts only if the command has read none of its keys. Such a range has been down all along, so its bounds stand still.

**Test.** `headway.rs` has one of relapses at a moving edge. They were not staged on processes.
