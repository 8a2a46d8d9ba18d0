# Bug 70: a repair left a majority in one zone, although three zones were up

Status: fixed in format 10, by [making zones and hosts hard constraints](../failure-domains.md). What follows is the state before that.

## How it showed

An outside review put six machines in zones of 2, 2, 1 and 1, and killed a lone one. After the repair two groups had two members in one zone, and nothing moved them.

## Cause

The planner ranked a machine's limit on seats above its zone, and a dead zone kept its share of the seats until it was drained. That was meant to keep a stray machine from being given everything
([planner](../planner.md#two-promises-that-conflict)), but it broke the documented promise.

## Fix

Zones that are down give up their part at once if they have, together, no more machines than the smallest zone that is up (`planner/shares.rs`). No zone's part can then more than double.

After the loss of a larger zone, real room decides:

- **A repair is as it was,** and keeps each machine within its limit on seats, so that the third copy is made on many machines at once.
- **Afterwards the planner spreads the groups,** beyond that limit if need be, and one seat at a time. A machine declines such seats if they might put it in every group, as when it is alone in its zone ([bug 100](100-one-machine-takes-all.md)).
  Such seats go only to a machine whose disk and memory have room for two and a half times the largest group: one replica, and the margin that any machine keeps.
  Groups now report their sizes by gossip, since a machine's own replicas may be much smaller (`machine/overload/surplus.rs`). The disk's reserve does not count as room.
- **A machine that is beyond its limit and runs short of room gives those seats up,** one at a time. Otherwise it would fill and be replaced in every group, or stop the puts of them all at its limit on leaves.

## What is promised

D43 says that with three zones or more, of any sizes, no zone holds a majority. The operator's guide adds that with exactly three, each holds a whole copy, however few machines it has. D40 says that a dead machine is replaced.
The planner also has a rule that one stray machine is not given everything, and it cannot tell a misspelt zone from a small one.

## What is still open

**The third zone has one machine.** When a repair leaves zones of 4, 4 and 1 machines, D43 holds only if the lone machine has a seat in every group, which is just what that rule forbids. No placement satisfies both.
We tried D43 first, and that was [bug 100](100-one-machine-takes-all.md). Now the limit wins, so **D43 is broken in this case:** the machine has 13 seats of 26, and the other 13 groups stop if the zone with two of their members is lost.
With zones of 2, 2 and 1, left by the loss of a zone of two, that is two groups of 14.
The same goes for a zone in which only one machine has room to spare, and for two zones of one machine each, although they could share a copy. `status` names the zones at risk, and a second machine in the small zone ends it.

**The third zone has no room.** If it has none for a group, three copies in three zones do not exist. The group can have two copies, which breaks D40 and stops at the loss of either zone, or three in two zones, which breaks D43 and stops at the loss of only one. We choose the second.
"No room" includes the margin above, so a zone that could only just hold everything is not given the last groups. Until the planner has spread them, and for longer while a drain or another repair is under way, repaired groups also have two members in one zone.

## Earlier attempts

We first put the zone before the limit in every case (`65ddd6c`), and undid it. If the lone machine's disk was too small, a group stayed at two copies, since the copy filled the disk, was dropped and began again.
A second attempt asked for room for one and a half times all that the fullest machine holds. That grows with what the lone machine itself takes, it ignored memory, and it gave nothing back.

## Test

Among the planner's tests are `no_zone_holds_a_majority_after_the_repair_of_any_zone_of_four`, which fails without the fix, and tests of giving and giving up seats one at a time. The tests named `known_70_*`, there and in `sim/tests/sim/small_zones.rs`, demand D43 of a lone machine or of a zone without room, and are expected to fail.
So are the two scripts `tests/known-issues/70-lone-machine-*.py`, with real nodes. `a_machine_asks_for_no_seat_beyond_its_limit_unless_it_has_ample_memory_and_disk` checks what a machine says of its room.

In `tests/known-issues/fixed`, `70-repair-doubles-up-in-a-zone.py` is the case that showed the bug. `70-small-disk-in-a-small-zone.py` loses one of three zones of four real nodes, with 160 MB of records.
A lone machine with a disk of 200 MiB must not fill, and every group must have three copies. With two machines in the small zone, and room, no zone may hold a majority.

## Cost

- The machines of a small zone may come to hold a copy of everything between them, so that one of two takes part in half of all writes. Some groups are copied twice.
- A disk that is within half of its largest replica of counting as full now takes no replica, even if its reserve is larger than that.
- A group's report has two new fields, which are not stored, and a machine's entry in the roster has a new value, `NoSurplus`. Older directories can be read, but this build cannot run in one cluster with an earlier one.

## A reading of the first part of the fix

An independent reader had the planner found 1,500 random clusters of four to six zones, and lose the smallest zone, at once or a machine at a time. No zone was left with a majority, and no machine had more than 2.2 times its former seats.

## A reading of the seats beyond the limit

This was before the fix of [bug 100](100-one-machine-takes-all.md), when a lone machine was given such seats too.

**One fault, now fixed.** A machine gave up such seats only while no machine was being drained or repaired, and there was no outage. An outage, or the drain of one of its dead members, lasts for as long as a group has no majority.
A lone machine that ran out of memory meanwhile would have stopped the puts of every other group, against B7. It now gives them up at any time but during a recovery, which adds one copy at a time to an outage's.
The test is `seats_beyond_the_limit_are_given_up_while_a_group_has_no_majority`.

The reader found no planner that never rests. `moves_end_although_they_change_what_room_the_machines_have` lets each machine's room follow its seats, in random histories.
Thirteen real nodes lost a zone under steady overwrites, with a lone machine whose disk could only just hold everything. In two runs it took all 26 seats, gave back two and five of them, and then kept its number.
Its disk was never full and no put failed, but the margin is thin: it had 17% free, and counts as full at 12.5%. Under the same load the earlier build stayed at 13 seats and 39%.

The case that showed the bug and the story `small-zones` pass. Five directories of the earlier build were opened after a kill, and all of their 5,500 records were read back.
