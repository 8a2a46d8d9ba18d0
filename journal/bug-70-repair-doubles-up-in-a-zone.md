# Bug 70: a repair left a majority in one zone, although three zones were up

Status: fixed

## How it showed

An outside review put six machines in zones of 2, 2, 1 and 1, and killed a lone one. After the repair two groups had two members in one zone, and nothing moved them.

## Cause

The planner ranked a machine's limit on seats above its zone, and a dead zone kept its share of the seats until it was drained. That was meant to keep a stray machine from being given everything
([planner](planner.md#two-promises-that-conflict)), but it broke the documented promise.

## Fix

While three zones have a usable machine, the zone comes first, both in choosing a successor and in later improvements (`roster/planner/layout.rs`). A machine without room is still given nothing.

## Test

`a_repair_leaves_no_zone_a_majority_while_three_are_up` loses each zone of five layouts. `a_lone_machine_inherits_a_lost_zone_only_while_it_has_room` checks the room, and that the groups are spread once there is some.
Without the fix both end with groups whose majority is in one zone.

## Tests that changed

`a_lone_machine_does_not_inherit_a_lost_zone` demanded the bug: that a lone machine in a fourth zone stays within its limit when one of three is lost. The second test above replaces it, on the same cluster.

## Cost

If a zone is lost and the third that is left is small, its machines are given a copy of everything, as far as they have room. That includes one machine whose zone is misspelt.
