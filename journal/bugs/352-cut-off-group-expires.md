# Bug 352: a group that was cut off removed records by a lifted retention

**Found by** an independent test of queries. It cut one group off from the roster, ran `set retention off`, and then put a record, which the group removed.

**Cause.** A machine had the roster's leader confirm the setting once after each start, and believed that for good.

**Fix.** The confirmation is a lease of 4 s, which a machine renews every second while a retention is on. It counts from the question, which has a fresh number, and by whichever of the two clocks has moved further.
The leader answers after a ReadIndex round, so one that has been replaced renews nothing. The messages are the old ones, so this works in every format.
`set retention` waits out the leases of machines that it cannot reach, and then until the leaders that it can reach have applied their logs. A leader without a lease refuses an old put as busy, and not as expired.

**Cost.** Nothing expires while the roster's group is down. Each machine sends its leader one message a second. `set retention` takes 5 s longer if a machine is down.
A machine that still runs `ddb46317` has no lease. A removal that is already in the log of a group without a majority takes effect when that group returns, before it serves anything.

**What else we considered.** Freezing the horizon at the last confirmation protects new records without a lease. But a group with a backlog would go on removing old ones after `off`, which is when an operator most needs it to stop.

**Test.** `a_group_that_is_cut_off_from_the_roster_stops_expiring` in `crates/sim/tests/sim/retention.rs`.
