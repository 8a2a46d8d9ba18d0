# Bug 428: `fork` stopped halfway at a survivor of the earlier release

Status: fixed.

**Found by** an independent test of upgrades.

**How it showed.** The upgraded survivors entered the new cluster and the others could not. After 25 s the command exited with 4, and advised running it again.

**Cause.** A fork makes a cluster of the newest format, and nothing checked that its machines read that.

**Fix.** The command checks every survivor first, and changes nothing until all run this release, as the runbook asks. A fork in the old format would have been a second procedure to test.

**Test.** `tools/release/rolling-upgrade`.
