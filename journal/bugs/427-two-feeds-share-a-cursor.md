# Bug 427: two runs of `changes` could share a cursor

Status: fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** A slow run's reader applied an old value after a later run's new one. The cursor was past both, so no further run mended the copy.

**Cause.** Nothing kept runs apart.

**Fix.** A run locks a file beside the cursor, and a second run exits with 3.

**Test.** `tests/known-issues/fixed/427-two-feeds-share-a-cursor.py`.
