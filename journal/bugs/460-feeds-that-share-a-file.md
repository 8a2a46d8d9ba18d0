# Bug 460: two feeds that appended to one file lost lines

Status: fixed.

**Found by** an independent test of the fixes of backups, imports and the feed.

**How it showed.** Up to 794 of 300,000 lines were missing, and every run exited with 0. No release had the bug.

**Cause.** The fix of bug 424 took another run's write that was under way for an unfinished line, and cut the file.

**Fix.** Each run holds a shared lock on the file, and only one that is alone may shorten it.

**Test.** `tests/known-issues/fixed/460-feeds-that-share-a-file-lose-lines.py`.
