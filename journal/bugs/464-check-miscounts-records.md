# Bug 464: `check` miscounted records that were sealed while it read

Status: fixed.

**Found by** [a measurement of large checks](../checking-a-live-tree.md#summaries).

**How it showed.** A tree that took no writes had 9,450,000 records, and `check` counted 9,450,542.

**Cause.** A node counts in the part of the tree where it begins, and the parts are read at different moments. A segment that was sealed across the bound of two parts between their readings had some records counted twice, or not at all.
An earlier remedy held sealing during a check, but a machine that is short of memory cannot wait.

**Fix.** Each reading says where the nodes end that lie across its bounds. Two neighbours that disagree on that are read again, until all agree (`check/src/tally.rs`). The counted nodes then tile the keys. This covers merges too, and `check` no longer holds sealing.
We had planned to widen each doubt to its segment. Fixed bounds are simpler, since a reading then replaces exactly one other.

**Cost.** A check of leaves that are being sealed reads more of them twice. A check that has found a flaw reads nothing again, so its counts may still be off.

**Test.** `records_count_once_although_they_are_sealed_across_the_bounds_of_a_doubt`, in `check/tests/damage.rs`.
