# Bug 474: a drained machine runs on if no member confirms its removal

Status: fixed in format 10.

**Found by** the work on [bug 85](85-restart-waits-for-a-drained-machine.md#cost), of which it is the cost.

**How it shows.** A machine has its removal from a seed or from its own disk, and no member ever answers it again, as when it was revoked. It holds nothing and serves nothing, but does not exit.

**Cause.** It may erase itself only once some member's disk has its removal, since a cluster that restarts may otherwise need its answer. Members that have lost power are as silent as those that have revoked it, so a timeout would bring bug 85 back.

**An attempt.** We took out the wait after a restart, and the five tests of bug 85 still passed. They drain one machine, and since format 8 the others are then a majority of the old electors without it. The change was not kept. A cluster still needs that answer in format 7. So the two tests with a seed now run in that format too, and `all_machines_lose_power_as_one_leaves_that_has_asked_a_seed_and_restarted` again fails without the wait. By our reading it is also needed if half of the machines were drained together, which no test covers.

**Test.** `a_machine_that_knows_of_its_removal_leaves_although_no_member_answers` in `crates/protocol/src/machine/races/farewell.rs`.

**Fix.** The doubt existed only because a seed was asked as an operator would ask it, and answered before its disk had the removal. A restarted machine now asks with `RosterFor`, which a seed holds back as a peer does. Whatever a machine knows of its removal is then on a member's disk, so it need not wait. The wait stays for format 9, and goes with it.
