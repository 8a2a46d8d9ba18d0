# Bug 100: after the loss of a zone, a lone machine was given a copy of the whole database

Status: its fix was [taken back](../failure-domains.md), since it kept bug 70 open. A lone machine again takes every group that it has room for.

## How it showed

An outside review's script has three zones of four machines, and one machine whose zone is misspelt. It kills a zone of four. After the repair the lone machine had a seat in all 26 groups, and every other machine in six or seven.
It then takes part in every write, and must hold all of the data. This had been fixed once, and came back with a fix of [bug 70](70-repair-doubles-up-in-a-zone.md).

## Cause

That fix let the planner go beyond a machine's limit on seats, to keep any zone from holding a majority, for as long as the machine had room. Nothing else bounded it. The test that forbade this was replaced, since it contradicts D43.

## Fix

The planner goes beyond a limit only for a machine that reports ample room. A machine now reports `NoSurplus` instead if it is alone in its zone, or if it is in half of the groups and the rest of its zone has no room to spare
(`risks_taking_every_group` in `machine/overload/surplus.rs`). Machines that are missing or being drained do not count. First placement, repair and drain treat the two reports alike, so they have not changed.

The rule applies only while at most four zones are up, and one of them has several machines. The danger begins at three zones, and four lets the roster know before the loss.
So at most four machines decline, in a cluster of any size, and none if no zones are named or each has one machine. Declining moves no seat and changes no other machine's report, so it cannot flap.

**We first put the rule in the planner, and undid that.** The planner runs when an entry of the roster's log is applied. Two builds of the same format would have made different rosters from one log, and nothing would have said so.

The limits themselves are unchanged. So a lone machine still has a seat in every group if the cluster was built with just three zones, if the operator drains the lost zone, or if the lost zone had only one machine too.
A machine's limit also includes the shares of the dead machines in its zone: with four zones of four, the loss of one zone and of three machines of another put the last in all 32 groups.
And the limit is at least one and a half times the mean, which is most or all of the groups when only four to six machines are left. With five zones or more up, nobody declines,
so one of three lone machines took 42 groups of 66 when the other two had no room to spare. Lastly, a repair goes beyond the limit if no other machine has room, since a third copy comes first.

## Test

`a_lone_machine_does_not_inherit_a_lost_zone` is back with its assertion, and its machines report their room by the rule that real ones use. It fails without the rule, as do three other tests of the planner.
`a_lone_machine_is_not_given_every_group_after_the_loss_of_a_zone` runs whole machines in the simulator. Without the rule the lone one has 14 seats of 14, and with it 12, after which the roster does not change.
Three tests with `decline` in their names bound the reports, in clusters of up to 1,000 machines. The review's script gave the lone machine 13 seats of 26 in five runs of five, with real nodes.
Some [tests of bug 70 changed](../replaced-tests.md#the-lone-machine-keeps-to-its-limit-again-bugs-70-and-100).

## Cost

**D43 is broken again where a repair leaves a third zone of one machine.** With zones of 4, 4 and 1, half of the groups have two members in one zone, and the loss of that zone stops them. The two demands cannot both be met, and bug 70 stays open for it.

No format or message changed, and every entry of the roster's log has the effect that it had. Up to four machines may each add an entry when another goes missing or returns.

The rule rests on a report, which takes a moment to arrive. A machine that has only just become subject to it may be given a seat or so too many. One that still runs the earlier build does not decline at all.
It keeps the seats that it has, since taking them away would only leave groups less safe, and gives them up if it runs short of room or the lost zone returns.

We upgraded thirteen real nodes from the earlier build one at a time, and went back the same way. A zone was lost, repaired and brought back three times: half way up, at the top and half way down.
At each of eleven comparisons all running machines had the same roster, byte for byte, and all 3,000 records were counted at the end. After a repair the lone machine had 13 seats if it ran this build, and 26 if it ran the earlier one.

## An independent reading

The reader had the planner repair about 2,500 random clusters of three to six zones, with and without the rule, after the loss of up to two zones and of single machines. Some machines lacked room.
Reports and moves always came to rest, and the rule blocked no repair and no drain.

**One fault, now fixed.** A machine declined only if the rest of its zone was full, but the planner stops giving a machine seats before that. With zones of 30, 30, 30 and 2, of which one machine had no room to spare,
the loss of a large zone gave the other 171 groups of 184. Such a neighbour now counts as a full one does, unless it is in half of the groups itself. That exception keeps two machines from declining because of each other.
The test is `a_machine_whose_only_neighbour_has_no_room_to_spare_is_given_no_more_than_half_of_the_groups`, which found 51 groups of 64 before. The cost is that D43 is broken in this case too.

The README did not admit that D43 is broken where the third zone has several machines and only one has room. It now does, and `known_70_no_zone_holds_a_majority_although_only_one_machine_of_the_smallest_has_room` shows it.
The reader also added the last four of the cases, under "Fix", in which a machine still has most of the groups.

A later reader looked for flapping in that change, by reading only, and found none: a machine's answer depends on its neighbour's declining only if the neighbour is in fewer than half of the groups, and such a neighbour never declines by this rule.
