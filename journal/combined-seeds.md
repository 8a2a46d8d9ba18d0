# Seeds that combine features

The seeds tried the index, the feed and retention one at a time, and so missed bugs 352 to 356. `rightlink-sim --kind combined` switches the index and retention, fills, and interrupts a reader, during a stalled handoff, a drain, a recovery, a partition or a slow clock. Half its runs are in format 8.

We took each fix out again, and ran the 60 seeds that CI runs. With all fixes, they pass.

| Without the fix of | Seeds that fail | One of them shows |
|---|---|---|
| [352](bugs/352-cut-off-group-expires.md) | 2 | A confirmed record is gone |
| [353](bugs/353-index-swept-before-its-records.md) | 4 | A whole answer lacks a scan |
| [354](bugs/354-leaves-taken-back-unindexed.md) | 1 | The same |
| [355](bugs/355-entries-become-records.md) | 13 | A key that nobody wrote |
| [356](bugs/356-blocked-index-hides-records.md) | 25 | A confirmed record is gone |

They give up no damaged leaf, so they cannot find bug 357.

At first 13 of 120 failed with the fixes too. In eight, the simulated operator waited for replicas to go before saving their remains. In five, a drain waited for the leaves of a blocked index, which do not move in format 8. The operator now deletes the blocking record first.
