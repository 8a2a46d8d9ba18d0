# Bug 826: an idle machine whose disk hangs stays ready

Status: fixed from format 10 on.

**Found by** an independent test of the fix of [bug 789](789-ready-while-behind-or-hung.md).

**How it showed.** One node's syncs hung while no client wrote. `/readyz` answered 200 for all the 30 s that it was watched, so a rolling restart would have stopped a second member.

**Cause.** A machine judges its disk only by the work that is outstanding, and an idle one has none.

**Fix.** A request for the machine's status, which each probe makes, logs an empty record if nothing has been synced for ten seconds. A probe that comes a second later then fails.

A timer would also have kept the disks of an unwatched cluster busy.

**Cost.** An idle machine that is probed syncs once in ten seconds, and goes on taking its timed checkpoints.

**What is left.** The first probe still succeeds, since it does not wait for that sync.

**Test.** `an_idle_machine_that_is_probed_finds_that_its_disk_has_stopped` in the simulator's `status.rs`.
