# Bug 457: while the roster's group is down, an expired line stops an import

Status: open.

**Found by** an independent test of the fixes of the index and of retention.

**How it shows.** With 0.1% of its lines expired, an import stored a third of the others, and exited with 4 after a minute.

**Cause.** Since the fix of bug 352, a leader that cannot confirm the retention answers such a put as busy, and that is retried.

**Fix to try.** Store the put, as a leader does whenever expiry has stopped. The short time without a lease after an election needs care.

**Test.** `tests/known-issues/457-expired-line-stops-an-import.py`.
