# Bug 70: a repair left a majority in one zone, although three zones were up

Status: partly fixed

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

## Second reading

An independent reader killed a zone beside a lone machine whose disk was too small for all the data. **A group then stayed at two copies** for the minute that was watched, where `61b4a9f` repaired it. The copy filled the disk,
was dropped, and began again, so the disk was never faulty for long enough to be reported. A leader now reports a new member as soon as its disk is faulty (`replica/watch.rs`), and the planner picks another.
The same run then repaired every group. `a_successor_is_given_up_although_its_disk_is_full_only_briefly` fails without that. The cost is that a brief fault of a new member's disk makes its copy start again elsewhere.

**Still open:** once the room is free again, the planner tries again to spread the group, and fills the disk again (`tests/known-issues/70-small-zone-fills-again-and-again.py`). The old member stays meanwhile.
The roster would have to know the sizes of groups.

The replaced test demanded the opposite of the promise, so it could not be kept. Its successor is as exact about the lone machine's seats, but only for a machine that says that it has no room.

Another reader read the change to `watch.rs` and the planner's answer to it, ran nothing, and found no hole. The report marks the whole machine as missing until its disk is sound again, so every copy that is on its way there may start again elsewhere.
