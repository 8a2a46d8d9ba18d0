# Bug 565: during an upgrade, a feed missed a delete for good

Status: fixed. It came with the fix of [bug 556](556-feed-stops-within-a-replaced-range.md), and no release has it.

**Found by** an independent check of a record under faults, in a random run with a rolling upgrade.

**How it showed.** A reader stored a cursor from a new gateway, and went on at a gateway of `ddb46317`. Its copy kept a deleted record, and no call failed.

**Cause.** Before a page that replaces a leaf, the reader got a cursor that had seen nothing of that leaf. A group reports no delete to such a cursor. Only the new `Feed` makes up for that ([bug 350](350-interrupted-first-feed.md)).

**Fix.** That cursor goes back to revision 1 instead, which no write is given. No leader's latest changes reach back so far, so the leaves answer. The leaf has had a delete, so the group itself replaces it and sends it whole, with the records of format 7. Readers of both releases then get the same.

We considered a cursor that `ddb46317` refuses, which would stop readers during an upgrade, and a trailer that it ignores, which would leave them bug 556.

**Test.** `tests/known-issues/fixed/565-old-reader-misses-a-delete.py` failed without the fix. The test of bug 556 now expects revision 1 in the cursor, and demands the same output.
