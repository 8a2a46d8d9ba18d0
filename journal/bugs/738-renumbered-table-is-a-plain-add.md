# Bug 738: a table with another number than in the backup was merged as a plain add

Status: fixed.

**Found by** an independent test of upgrades and recoveries, on real processes of `d796e2ab`.

**How it showed.** A table that had been dropped and made again before the loss kept its old values and its dropped records. One that was dropped after the recovery came back. Two merges of a table that the survivor never heard of kept the older values. Nothing was listed.

**Cause.** A merge compared only the parts that had the same keys in the cluster.

**Fix.** See [the design](../table-identity.md). A lost table gets its number back, so its revisions can be compared. Any other is compared key by key, and decided by what has become of the two tables. A drop that only the backup knows of removes the records that the recovery salvaged. The rest is in doubt.

**Cost.** A merge of another cluster's backup into a range at risk now lists the differences in tables too, as it always did in the default one. Before format 11 a lost table gets a new number, so a second backup of it is in doubt.

**Test.** `a_lost_table_gets_its_number_back_and_a_lost_drop_counts_as_a_delete`, and the stories of `merge_model.rs`.
