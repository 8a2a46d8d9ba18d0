# Bug 457: while the roster's group is down, an expired line stops an import

Status: fixed.

**Found by** an independent test of the fixes of the index and of retention.

**How it shows.** With 0.1% of its lines expired, an import stored a third of the others, and exited with 4 after a minute.

**Cause.** Since the fix of bug 352, a leader that cannot confirm the retention answers such a put as busy, and that is retried.

**Fix.** Once its lease is overdue, which is also when it reports that expiry has stopped, a leader stores the put. It already did so when the clocks disagree. The record goes when expiry resumes, if the retention still holds then. In the few seconds before that, as after a start, the put is still answered as busy, so a healthy cluster never confirms one.

**Test.** `tests/known-issues/fixed/457-expired-line-stops-an-import.py`.
