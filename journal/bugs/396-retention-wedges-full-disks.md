# Bug 396: a shorter retention wedged full disks that held segments

Status: fixed.

**Found by** an independent test of the tree and its storage.

**How it showed.** With 70% of the records expired, the pages grew from 290 to 347 MiB, the ballast was gone, and puts stayed refused.

**Cause.** Expiry splits the segment at each depot's horizon, and the parts were written again before a checkpoint had freed anything. The leader wrote them at once, since it had read the segment.
The compactor wrote them at full pace until the disk reported that it was down to its reserves.

**Fix.** On a full disk, the parts of every split or cut share the old pages. That replaces a special case for range deletes. The compactor rewrites half a megabyte, or one segment, for each checkpoint from the moment that the disk counts as full.
The cost is that a full disk takes more checkpoints, tidies more slowly, and reads a leaf again after its split.

**A fix that was not enough.** Sharing the pages passed in the simulator, whose disk reports its reserves at once. On real processes it failed one run of two. In the other, the pages grew by 40 MiB between two checkpoints.

**Test.** `a_shorter_retention_frees_full_disks_that_hold_segments` in the simulator, and `a_full_disk_paces_its_rewrites_before_it_is_down_to_its_reserves`.
