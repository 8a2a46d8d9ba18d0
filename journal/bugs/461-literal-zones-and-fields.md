# Bug 461: the fix of bug 444 misread other formats

Status: fixed.

**Found by** an independent test of the fixes of backups, imports and the feed.

**How it showed.** A format that ended in `MEZ` was read as UTC. A literal `UTC` that was not last was ignored, and `%b` beside `%m` passed the check.

**Cause.** The fix matched the format as plain text.

**Fix.** The format is split into its fields and its literal words, and each is judged by itself. Other literal zones are still left to `--time-zone`.

**Test.** `tests/known-issues/fixed/461-import-misreads-a-literal-zone.py`.
