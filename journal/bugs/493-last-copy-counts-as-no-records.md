# Bug 493: `status` said that a last copy had about 0 records

Status: fixed.

**Found by** an independent test of the core, on real processes.

**How it showed.** After a recovery, `status` offered to discard 31 stashes "with about 0 records". They were the only copy of over 5,000 confirmed ones.

**Cause.** A replica's count leaves out the leaves that it has let go of, since their receiver counts them. A stash kept that flag on its leaves. What was left of a lost group had the same mistake for its open handoffs, and so had a recovery's plan.

**Fix.** A stash clears the flag. A replica that is halted, kept or without a majority counts its open handoffs too.

**Cost.** While a group is down, the cluster's estimate of its records can count a moving leaf twice.

**Test.** The scripts `rule11-laggard-of-a-live-group` and `rule11-remains-count-leaves-in-a-handoff`, which both failed without the fix.

The same test saw stashes reported after 10 of 18 interrupted forks that had lost nothing. By reading, that is the cost of [bug 413](413-laggard-drops-the-last-copy.md): a stash is kept if a recovery has rebuilt its keys, since nothing says whether that found a later leaf. We left it so.
