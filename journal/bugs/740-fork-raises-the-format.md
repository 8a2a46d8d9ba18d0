# Bug 740: a fork raised the format unchecked

Status: fixed.

**Found by** an independent test of upgrades and recoveries, on real processes of `d796e2ab`.

**How it showed.** After a fork of a cluster in format 9, its records under eight bytes of `0xff` could not be found.

**Cause.** `Roster::begin_fork` set the newest format, without any of the checks of `upgrade finalize`.

**Fix.** A fork has the newest format among its survivors' rosters.

**Cost.** A fork of a cluster that was not finalized still needs `upgrade finalize`.

**Test.** `a_cluster_that_loses_half_its_machines_before_its_upgrade_is_finalized_forks`.

The simulator gave a machine that entered a fork the format of the new roster, which now unsealed a directory, and seed 47 of `--kind index` failed. The server only renames the data folder, so the simulator now keeps the higher format.
