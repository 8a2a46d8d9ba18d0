# Bug 472: the advised command gave up a restarting survivor at once

Status: fixed.

**Found by** a reading of the fix of [bug 15](15-empty-disk-for-survivor.md#second-reading), and reproduced in the simulator.

**How it showed.** A recovery was interrupted, and its only survivor restarted. `status` printed a command with `--without` for it, and that ran to its end with no wait.

**Cause.** `status` cannot tell a restart from a death, so a recovery warns of each silent holder and gives it time to return. But it looked for them among the group's voters, and a retired group of which no replica answers has none.

**Fix.** The survivors that an earlier run has found get that time too. One that returns is read, whatever `--without` says.

**Cost.** A run that gives up a silent survivor waits for it first.

**Test.** `a_survivor_that_is_given_up_by_name_gets_its_time_to_return`, which failed without the fix.

We also looked at two other reports that were noted as doubtful, by reading only. A plan no longer says just "0 records" of a survivor that has entries to apply. The [false alarm of coverage](../status.md#what-we-got-wrong) needs one bucket to be off in 10 looks running by the same amount, or in 30 by any, and we have no run that shows it.
