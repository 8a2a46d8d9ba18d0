# Bug 416: while a range was down, Python's `where` waited anew for each page

Status: fixed.

**Found by** an independent check of clients' requests against the promises.

**How it showed.** With a timeout of 2 s and an unrelated range down, a parcel with 1,000 scans took 29 s.

**Cause.** The gateway waited out each call for the gap to close, and a caller could not ask it not to.

**Fix.** `WhereRequest` has `accepts_gap`, which Python sets once it has a gap or its time is up.

**Test.** `tests/known-issues/fixed/416-python-where-outlasts-its-timeout.py`.
