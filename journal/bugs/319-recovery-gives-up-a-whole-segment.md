# Bug 319: a recovery gave up a whole segment

Two independent tests of storage found it on real processes. One hung sector, or one damaged late write, on the only survivor cost a recovery about 2,000 records, where a sector that failed outright cost eight.

A read that hangs never says which leaf it was for, and its page was not read again. The leaves of such a segment are now read one at a time from the left until a read hangs, and then from the right (`persist/leaves/hang.rs`).
That costs two more threads and a few seconds for each such segment. Of a segment with two hung sectors, the leaves between them are still given up. A time limit on each leaf would save those, but could leave a thread behind for every leaf.

A late page covers all the keys of its segment, so all were unreadable. When a leaf is given up and no other source has it, the recovery now takes the writes of its sound pages, as `remains` does. A key may so go back to an earlier value, as in any recovery.

The tests are `a_leaf_of_a_segment_whose_reads_hang_costs_none_of_its_other_leaves` and `a_damaged_late_write_costs_none_of_the_segment_beneath_it`, in `sim/tests/sim/salvage.rs`. Both fail when the fixes are taken out.
