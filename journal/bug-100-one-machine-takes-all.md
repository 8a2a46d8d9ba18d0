# Bug 100: after the loss of a zone, a lone machine was given a copy of the whole database

Status: fixed

## How it showed

An outside review's script has three zones of four machines, and one machine whose zone is misspelt. It kills a zone of four. After the repair the lone machine had a seat in all 26 groups, and every other machine in six or seven.
It then takes part in every write, and must hold all of the data. This had been fixed once, and came back with a fix of [bug 70](bug-70-repair-doubles-up-in-a-zone.md).

## Cause

That fix let the planner go beyond a machine's limit on seats, to keep any zone from holding a majority, for as long as the machine had room. Nothing else bounded it. The test that forbade this was replaced, since it contradicts D43.

## Fix

Seats beyond the limit now have a ceiling (`seat_ceilings` in `planner/shares.rs`). It is half of the groups, so two machines can still hold a whole copy between them.
A machine that is alone in its zone is given none, since half of the groups would not restore the spread.

The limits themselves are unchanged. So a lone machine still has a seat in every group if the cluster was built with just three zones, if the operator drains the lost zone, or if the lost zone had only one machine too.

## Test

`a_lone_machine_does_not_inherit_a_lost_zone` is back as it was. Without the fix the machine has 26 seats, and with it 13. The review's script gives the same numbers with real nodes.
`a_machine_whose_only_neighbour_is_full_is_given_no_more_than_half_of_the_groups` fails without the ceiling, and `a_lone_machine_in_a_large_cluster_is_given_no_seat_beyond_its_limit` checks the other half of the rule.
Some [tests of bug 70 changed](replaced-tests.md#the-lone-machine-keeps-to-its-limit-again-bugs-70-and-100).

## Cost

**D43 is broken again where a repair leaves a third zone of one machine.** With zones of 4, 4 and 1, half of the groups have two members in one zone, and the loss of that zone stops them. The two demands cannot both be met, and bug 70 stays open for it.

No format or message changed. A machine to which an earlier build gave every group keeps them, since taking them away would only leave groups less safe. It gives them up if it runs short of room or the lost zone returns, and does not get them back.
We let the earlier build make such a cluster, with 2,000 records, and started this one on its directories. Once the lost zone had returned, the machine had six seats and every record was read.
