# Bug 838: `status` counts overwritten records until a slow pass corrects it

Status: open.

**Found by** a review of what [an earlier fix](../false-figures.md#status-counted-overwritten-records) left.

**How it showed.** After 200,000 records were imported twice into nodes with a cache of 4 MiB, `status` counted 246,000 to 313,000. After one import it counted exactly 200,000.

**Cause.** Applying a write reads no page, so a leaf on disk takes each put for a new record. A pass over the changed leaves corrects the figure, but reads only 320 KiB a second for each replica while its machine is at work. A steady load of overwrites can outpace it.

**What is left.** No further fix has been tried. The earlier entry lists the options that lost. `count` is exact, and no record is affected.

**Case.** `tests/known-issues/838-status-counts-overwrites.py`, which showed the bug in three runs of three.
