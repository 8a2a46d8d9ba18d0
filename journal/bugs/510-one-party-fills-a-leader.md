# Bug 510: one party's large values got another's writes refused

Status: fixed.

**Found by** a reading of the fix of [bug 65](65-memory-passes-its-bound.md), which named it as a cost. It was shown on simulated machines.

**How it showed.** After one party had sent a leader 400 values of 64 KiB, another party's writes were refused as `OVERLOADED`.

**Cause.** A leader's budget for values was shared out by group alone. We first blamed only that. Its queue of proposals fills earlier, had one limit for all, and refuses small writes too.

**Fix.** A leader counts values by party, and what one holds beyond 128 KiB is its excess. A party that holds less may pass either limit, by up to a half, if the place is full of excess (`LeaderBudget`).
An overload by many parties that each hold little has no excess, so it is refused as early as before.

**Cost.** Each value of over 256 bytes costs a lookup in a map. Under a flood, a leader's queue may hold 12 MiB where it held 8. The bound on a machine's values is the same.
A party counts once for each machine that forwards for it, so by arithmetic a flood through 32 machines at once looks like an overload by many. That is [bug 517](517-flood-through-many-machines.md).

**The callers of one proxy** or gateway were at first one party. Each now has a count of its own, and a modest one may pass the limit by a quarter. Giving them the same half would let a stolen proxy take all the room with invented callers.

**Tests.** `a_flood_of_large_values_leaves_room_at_the_leader_for_another_party` and `a_flood_through_a_proxy_leaves_room_for_its_other_callers_and_invented_ones_leave_room_for_another_party`.
