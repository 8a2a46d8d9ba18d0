# Bug 563: `backup --incremental` never got past a long run of damaged leaves

Status: fixed. It was left by the fix of [bug 550](550-damaged-leaf-holds-back-a-backup.md).

**Found by** an independent test of that fix.

**How it showed.** With 800 neighbouring records damaged, four runs of a minute saved no key after them. Each said that the next would go on from there.

**Cause.** Each leaf costs a timeout, the command gave up after twelve, and only its memory knew how far it had got.

**Fix.** Its patience begins again whenever a group that is up refuses keys that the last pass did not get to.
At first a dead group's refusals did not count, which left [bug 570](570-increment-stops-among-dead-ranges.md). A cursor has no place for what was refused.

**Cost.** The command takes about a timeout more for each damaged leaf.

**Test.** The case `550-damaged-leaves-hold-back-an-increment.py incremental` failed without the fix.
