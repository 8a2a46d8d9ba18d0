# Bug 569: after a repair, one shard kept a seat too many and another one too few

Status: fixed in format 9. Until `upgrade finalize` the planner must do as `ddb46317` does, since its moves are the effect of the roster's entries.

**Found by** running the process tests over and over. With three shards, `machines_that_die_one_by_one_are_replaced_and_are_used_again_when_they_return` waited in vain in two runs of six.

**How it showed.** Seven nodes had 18, 18, 18, 18, 17, 18 and 19 seats, and nothing moved. No data was at risk.

**Cause.** A node has one seat in a group at most. The node of the shard with five seats sat in every group of the shard with seven, so no one move could narrow the gap.

**Fix.** In that case the planner makes two moves at once, by way of a third machine (`roster/planner/detour.rs`). Together they narrow the gap, so moves still come to an end. We considered letting the test allow a seat's difference, but it was right.

**Test.** `every_shard_gets_its_seats_back_although_its_node_is_in_all_groups_of_a_fuller_one` plays that test's history in random orders. It ended unevenly in 32 of 400 without the fix, and in none of 1,500 with it. CI runs 100.
