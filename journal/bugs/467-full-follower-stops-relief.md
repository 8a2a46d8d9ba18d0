# Bug 467: one full disk took the other machines past their memory bound

Status: fixed.

**Found by** an independent test of the core.

**How it showed.** With one follower's disk full and puts going on, both sound machines passed their bound of 288 MiB. One reached 2,864. In our own case a node was at 365 MiB after 41 MiB of puts.

**Cause.** A leader proposed nothing for segments while any member's disk was full, so as to spare that disk. But puts stop only when a majority is full. A segment that took them was never split, and its late records were read and written again as one page of ever greater size.

**Fix.** Sealing and the splitting of segments go by the same rule as puts. The full member protects itself instead:

- It takes no seal into its last megabyte.
- It lays out no segment whose page would not fit. That check also covers the parts of a range delete or an expiry, for which a segment of 2 MiB could be written with 1 MiB left.
- If the segments that it has not laid out fill its memory, it drops appends as a slow disk does. No test reaches this or the first rule.

**Attempts that failed.** With only the leader's rule changed, a full follower began a page that did not fit, and no later checkpoint of its store ended. Our first check went by the size that a segment records.
That gives each part of a cut an equal share, so an empty part seemed too large and kept 95 deleted records on the disk. The check now adds up the records that were read.

**Cost.** A full follower rewrites its leaves too, one segment for each checkpoint.

**Tests.** `tests/known-issues/fixed/467-*` on real processes, and in the simulator `a_crowded_segment_is_split_beside_a_full_follower` and `a_full_follower_lays_out_no_segment_for_which_it_has_no_room`. Each failed without its part of the fix.
