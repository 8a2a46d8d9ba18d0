# Bug 391: one depot's callers used up a proxy's sessions

**Found by** an independent test of the guards. It is the rest of [bug 48](48-invented-sessions.md).

**How it showed.** After 63 scanners of one depot had invented sessions through a proxy, a client of another depot was refused there.

**Cause.** Each caller gets a fortieth of what is left of its proxy's share. That had shrunk to the 63 sessions which the other client had begun by then, and two hundred scanners would have left nothing.

**Fix.** The reserve also counts what it gives for each depot. A depot that holds little may go beyond the proxy's share, so no number of callers in one depot can shut out another.
Other divisions among callers, by arithmetic, only changed how many certificates it takes.

**Cost.** By arithmetic, a stolen proxy that invents depots gets a sixth of the reserve where it got a tenth. The reserve is finite, so floods in about three hundred depots at once still use up a proxy's share.

**Test.** `any_number_of_callers_that_flood_one_depot_through_a_proxy_leave_room_for_another_depot`.
