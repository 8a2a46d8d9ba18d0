# Bug 513: an idle feed reports a delete in the index's range

Status: open. No fix has been tried.

**Found by** an independent test of the fixes of backups and the feed.

**How it showed.** With the index on, each run of `changes` over all keys printed one `replace`, where `ddb46317` printed nothing. An increment that reached only a proxy then waited for the audit trail, and exited with 3.

**Cause, by reading.** A cursor stays at no revision in the index's range, since that may become the users' again. Since the fix of bug 350, each run empties such ranges first, in case the reader has applied more than its cursor says.

**Test.** `tests/known-issues/513-idle-feed-reports-a-delete.py`.
