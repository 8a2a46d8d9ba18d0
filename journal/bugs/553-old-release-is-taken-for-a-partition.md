# Bug 553: `status` blamed the network for a machine of the last release

**Found by** an independent test of upgrades.

**How it showed.** A machine of a finalized cluster was started with the last release, on an image from before the upgrade. The others rightly refused it, and `status` said "A majority is up, so check the network between them".

**Cause.** As in [bug 552](552-status-overlooks-an-interrupted-finalize.md), the census did not keep the formats of the greetings.

**Fix.** `status` names each machine that cannot read what the others write, and no longer lists it as waiting for a majority or as out of touch.

**Test.** `tests/known-issues/fixed/553-old-release-is-taken-for-a-partition.py`.
