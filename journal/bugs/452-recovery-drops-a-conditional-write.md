# Bug 452: a recovery set back a confirmed conditional write

An independent test of the fix of [bug 412](412-recovery-stores-a-failed-claim.md) found it on real processes, in 9 runs of 9. It was never released. A put with `--if-revision` was confirmed, and its leader died before the survivor had heard of the commit. The recovery only stashed the write, and a merge of the stash kept the older value.

The survivor cannot tell such a write from one whose retry failed, so we undid that fix. A recovery again applies the whole log. The cost is that bug 412 is open.

The tests are `rule11-confirmed-claim-is-salvaged`, whose survivor no longer gets time to hear of the commit, and the case `452-recovery-drops-a-confirmed-conditional-write`.
