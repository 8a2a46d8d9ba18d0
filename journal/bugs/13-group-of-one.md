# Bug 13: a recovery left a group of one member, which took records

Status: fixed

## How it showed

An outside review ran a recovery that found only one machine, and finished it when the other two had returned with little free space. The first run's
successor kept its one member. It took leaves from groups of three, which dropped theirs, while `status` said that all was well. The loss of that machine lost them.

## Cause

"Whole" meant "as the roster lists it", never "three". And the planner gave the group no second member, because it judges room by a machine's largest replica,
although this group was empty.

## Fix

`Roster::copies_due` is three, or the number of machines if that is less. A group with fewer members takes no records from another. It is given a further member even if no
machine claims to have room. `status` counts it as under-replicated, and says so if it is on one disk. A cluster of one or two machines gets a note.
[Bug 20](20-write-on-one-disk.md) stops a group of one voter from acknowledging writes.

## Test

In `core/src/roster/tests.rs`, `a_group_that_is_short_of_members_takes_no_records` found the group of one open without the fix, and
`a_group_that_is_short_of_members_is_completed_although_no_machine_has_room` found it still short. In `census/src/diagnosis/tests.rs`,
`a_group_with_fewer_than_three_voters_is_a_problem_although_all_its_members_are_sound` found no problem reported.

## Cost

While a recovery leaves only two machines of a larger cluster running, no records move between its groups. A short group may be copied to a machine that then fills up.

## Second reading

An independent reader followed the ways in which a group is given records (an offer, a retirement, an adoption), and found none open to a group of one. The outside review's script passes.
