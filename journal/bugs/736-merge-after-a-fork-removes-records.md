# Bug 736: a merge after a recovery and a fork removed records that nobody had deleted

Status: fixed.

**Found by** an independent test of upgrades and recoveries, on real processes of `d796e2ab`.

**How it showed.** A recovery lost 20 records, and the machine that still had them was later forked. The merge of the latest backup removed all 20, and exited with 0.

**Cause.** A recovery begins no lineage, and the fork's roster had not heard of this one. So the backup passed for a later state of the survivor's own history.

**Fix.** A backup's cursor says how many runs of recoveries its cluster had had, and a fork records how many it knew of. If the backup has more, its lineage counts as unknown, so every difference is in doubt and nothing is removed. Only a fork can miss a recovery, since any other needs a majority.

Having each successor begin a lineage would have needed a new effect of an old entry, and would have helped no backup that exists. Comparing with the number of the fork's own run fails when that run is repeated.

**Cost.** Before format 11 a fork records no number, so every backup from after any recovery of the old cluster is in doubt.

**Test.** The stories of `merge_model.rs`, which end with such a fork.
