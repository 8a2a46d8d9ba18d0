# Bug 756: a build of the index stored a purged scan's entry afterwards

Status: fixed.

**Found by** an independent test of earlier leads, on real processes of `d796e2ab`.

**How it showed.** A leaf moved during a build, and one of its scans was purged with exit 0. When the build ended, the parcel's id was in every machine's `pages`.

**Cause.** A purge waited for the index only in the group that had the leaf. The former group had read the record already, and had its entry in a sorted run.

**Fix.** Every group waits until it owes the index nothing for the purged keys from before the delete, whether or not it has their leaf.

**Cost.** A purge during a build waits for all groups, and not only for one.

**Test.** `purges::a_purge_waits_for_the_build_of_a_group_that_has_given_the_leaf_away` in the simulator.
