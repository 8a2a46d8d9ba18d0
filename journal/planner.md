# One planner for every replica

## The problem

Founding, repair, growth and drain each had rules of their own for choosing a machine, and the roster's own group had a fifth set. An outside review found a fault in each gap between them, at `77fe66f`:

- Zones of 4, 3 and 3 machines were enough for founding to give one zone the majority of some groups.
- Nothing ever spread the roster's group over the zones again.
- A machine's zone was read only when it joined.
- When a zone was lost, one machine with a misspelt zone was given every group. A drain could do the same, and fill its disk.
- A drain never ended if the roster's group wanted five members and only four machines were alive.
- When 1,000 nodes lost a zone, each waiting leader searched the whole roster for a successor four times a second.

## The design

`roster/planner` is a pure function from the roster to a list of moves. One ranking chooses every successor. The reasons for a move differ only in their order and in how many may be under way.

Because it is pure, it can be run ahead. Founding lays out triples as before, and then lets the planner finish its corrections on paper, before any replica exists. `drain` runs it to the end on a copy of the roster,
and so knows before it changes anything whether the drain can end, and how much each machine would gain. That replaced an estimate which assumed an even spread.

A leader now reports an overdue member once, and the roster queues it. So waiting costs a leader one comparison, and the planner sees the whole queue and can take the most endangered groups first.

## Two promises that conflict

No zone should hold a majority whatever the zones' sizes, and one stray machine should not be given everything. With three zones of 10, 10 and 1 machines, the first promise requires just what the second forbids.
We compute each zone's part from the machines that the operator has listed, whether or not they are up. A cluster that was *built* with a zone of one machine gives that machine a copy of everything. One that has merely *lost*
its third zone repairs within those parts, which gives a stray machine one and a half times the mean. It is given no more ([bug 100](bugs/100-one-machine-takes-all.md)), so the first promise is then broken ([bug 70](bugs/70-repair-doubles-up-in-a-zone.md)).
A small zone of two machines or more does take the other groups, for as long as it has the room.

## What we considered and did not build

| Option | Why not |
|---|---|
| Marking a whole machine as overdue, in one report | A group's own report shows that it has a leader to copy from. Without it, groups that had lost their majority would use up the moves that may be under way |
| Founding from nothing, by the planner's ranking alone | It would have renumbered the groups of every scenario script for no gain. The triples are now only its starting point |
| Sizes and free space in the roster | Every change would be an edition sent to every machine. A machine instead reports one bit, whether it has room for a replica as large as its own largest |

## What the tests found

`planner/tests.rs` takes 302 random clusters of 3 to 200 machines, and one of 1,000, through random joins, drains, deaths, lost zones and changed zones. It checks the promises whenever every machine is up.
It found one mistake of ours. We had moved the removal of drained machines to after the planning, so the plan that removed the last one still saw a drain in progress, and no later report started another.
One machine was left with no seats, and another of its zone with six.

## Not done

A machine with no data cannot judge its room. The planner does not weigh groups by size. The repair of a lost zone of 1,000 nodes has not been timed again.
