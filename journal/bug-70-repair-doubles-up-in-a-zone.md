# Bug 70: a repair left a majority in one zone, although three zones were up

Status: partly fixed

## How it showed

An outside review put six machines in zones of 2, 2, 1 and 1, and killed a lone one. After the repair two groups had two members in one zone, and nothing moved them.

## Cause

The planner ranked a machine's limit on seats above its zone, and a dead zone kept its share of the seats until it was drained. That was meant to keep a stray machine from being given everything
([planner](planner.md#two-promises-that-conflict)), but it broke the documented promise.

## Fix

Zones that are down give up their part at once if they have, together, no more machines than the smallest zone that is up (`planner/shares.rs`). No zone's part can then more than double.

## What is left

After the loss of a larger zone, the smallest one still takes only one and a half times the mean, and the other groups have two members in one zone until the lost machines return or are drained.

We tried to put the zone first in every case (`65ddd6c`), and undid it. One machine whose zone was misspelt was given every group once a real zone was lost: 26 seats, where the others had 6 or 7. If its disk was too small,
a group stayed at two copies, since the copy filled the disk, was dropped and began again. The planner cannot tell that machine from a small zone with a large disk, because the roster does not have the sizes of groups.
D43 (no zone holds a majority, whatever the sizes) conflicts with D40 (a machine that stays down is replaced) only where the small zone has no room for a copy of everything. There we prefer three copies in two zones to two copies.
**Where it has room, no promises conflict, and a fix is possible.**

A second attempt left repairs as they are, and spread the groups afterwards. Each machine told the roster whether it had room for one and a half times what the fullest machine holds, which gossip tells it and which bounds any replica.
While it had, it was given seats beyond its limit, one at a time. In the planner's tests, with three zones of 2, 4 or 10 machines and a lone fourth, every group was then in three zones if that machine had such room, and not if it had none.
It was not run on real processes, so it is not known whether it keeps a small disk from filling.

That attempt was not kept. It fails `a_lone_machine_does_not_inherit_a_lost_zone`, since a machine with a misspelt zone and a large disk again gets 26 seats where the others have 6 or 7. Every complete fix must fail that test:
D43 demands that the only machine of a third zone has a seat in every group. The test guards no documented promise. So what is left is to give that test up, and to try the second attempt on real disks.

## Test

`no_zone_holds_a_majority_after_the_repair_of_the_smallest_zone_of_four`, among the planner's tests. Without the fix a group had two members in one zone. `a_lone_machine_does_not_inherit_a_lost_zone` guards the other side.
`tests/known-issues/70-repair-doubles-up-in-a-zone.py` now loses the larger zone, and is expected to fail.

## Cost

The machines of a small zone may get twice the seats that they had.

## A reading of this fix, and of the argument

An independent reader had the planner found 1,500 random clusters of four to six zones, and lose the smallest zone, at once or a machine at a time. No zone was left with a majority, and no machine had more than 2.2 times its former seats.

The argument does not show that no fix is possible. D43 and D40 conflict only where the small zone has no room for a copy of everything, and in the expected-to-fail test it has room. What it shows is that one real attempt failed.
The bug is rightly open, and a planner that knows the groups' sizes is a fix that is left to try. "What is left" now says so.
