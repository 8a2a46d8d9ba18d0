# Bug 416: while a range is down, Python's `where` waits anew for each page

Status: open.

**Found by** an independent check of clients' requests against the promises.

**How it shows.** With a timeout of 2 s and an unrelated range down, a parcel with 1,000 scans takes 29 s. The command takes 2 s.

**Cause,** from reading. `where` in `_parcels.py` asks for each page of 64 scans with a fresh timeout, even after its deadline, and the machine waits out each call for the gap to close.

**Fix to try.** Once the deadline has passed, ask for the remaining pages without waiting for the gap.

**Test.** `tests/known-issues/416-python-where-outlasts-its-timeout.py`.
