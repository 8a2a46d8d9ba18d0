# Bug 474: a drained machine runs on if no member confirms its removal

Status: open.

**Found by** the work on [bug 85](bug-85-restart-waits-for-a-drained-machine.md#cost), of which it is the cost.

**How it shows.** A machine has its removal from a seed or from its own disk, and no member ever answers it again, as when it was revoked. It holds nothing and serves nothing, but does not exit.

**Cause.** It may erase itself only once some member's disk has its removal, since a cluster that restarts may otherwise need its answer. Members that have lost power are as silent as those that have revoked it, so a timeout would bring bug 85 back.

**An attempt.** We took out the wait after a restart, and the five tests of bug 85 still passed. They drain one machine, and since format 8 the others are then a majority of the old electors without it. The change was not kept. A cluster still needs that answer in format 7. So the two tests with a seed now run in that format too, and `all_machines_lose_power_as_one_leaves_that_has_asked_a_seed_and_restarted` again fails without the wait. By our reading it is also needed if half of the machines were drained together, which no test covers.

**Test.** `known_474_*` in `crates/protocol/src/machine/races/farewell.rs`.
