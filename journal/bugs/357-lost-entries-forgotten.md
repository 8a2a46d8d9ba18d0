# Bug 357: a drain forgot that entries had been given up

**Found by** an independent test of queries. It gave up a damaged leaf of the index and retired its group, after which `where` missed scans and exited with 0.

**Cause.** Only the ledger of the group that gave the leaf up said so.

**Fix.** The ledger names the build that has lost entries, and every handoff carries that along. A leader that knows of it calls its answers partial, and asks the roster for another build, which keeps the entries that there are.
This needs format 9. The move to format 9 begins such a build too, which mends what bugs 353, 354, 357 and 359 have left in a cluster that ran `ddb46317`. Until then, `status` names that step.

**Cost.** One whole build at `upgrade finalize`, and after each loss of entries. `where` is partial meanwhile.

**What else we considered.** Turning the index off and on needs no new field, but partial answers would be nearly empty during the build.

**Test.** `entries_that_were_given_up_are_made_again_although_their_group_retires` in `crates/sim/tests/sim/whole_index.rs`, whose whole answer had 17 of 20 scans without the fix, and `the_end_of_an_upgrade_makes_the_entries_that_were_lost_before`.
