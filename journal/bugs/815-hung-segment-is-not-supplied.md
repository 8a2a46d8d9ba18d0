# Bug 815: a replica on which a segment's read hangs gives none of it to a repair

Status: fixed.

**Found by** reading, and listed as a limit until now.

**How it showed.** If the other copies did not add up, the segment took no puts until an operator had its unreadable leaves given up.

**Cause.** Only a salvage searched such a segment for the leaves that can still be read. The supplier of a repair took all of it for lost.

**Fix.** The supplier makes the same search.

**Cost.** Up to two more reads hang for each such segment that a peer asks for.

**Test.** `a_segment_is_repaired_from_replicas_on_each_of_which_another_leaf_of_it_hangs` in the simulator's `segments.rs`.
