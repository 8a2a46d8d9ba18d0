# Bug 374: Python's feed never ended once its cursor passed 4 MiB

Status: fixed.

**Found by** an independent test of earlier leads.

**How it showed.** With 4,400 extents and keys of 1 KB, the feed repeated its rows for ever.

**Cause.** The response was too large for gRPC's default limit. The client took that for a broken stream, and began again from the last cursor that had fitted.

**Fix.** Cursors of up to 15 MiB pass both ways. The gateway gives out no cursor that it would not take back, and the feed raises a final failure in place of beginning again.

**Test.** `clients/python/tests/test_streams.py`.
