# Bug 513: an idle feed reports a delete in the index's range

Status: fixed. It was never released.

**Found by** an independent test of the fixes of backups and the feed.

**How it showed.** With the index on, each run of `changes` over all keys printed one `replace`, where `ddb46317` printed nothing. An increment that reached only a proxy then waited for the audit trail, and exited with 3.

**Cause.** A cursor stays at no revision in the index's range, since that may become the users' again. Since the fix of bug 350, each run empties such ranges first, in case the reader has applied more than its cursor says.

**Fix.** A cursor knows by its receipt that it has emptied the range. That alone would bring back bug 350 in one case: the index is turned off, a run is interrupted after it has printed a user's key there, that key is deleted, and the index is turned on again. So from format 9 on a page says how often the index has been switched, the cursor keeps that number, and the range is emptied once more when it changes. Before `finalize` that case is missed, as `ddb46317` misses it.

**Cost.** Four more bytes in such a cursor, which earlier releases pass over.

**Test.** `tests/known-issues/fixed/513-idle-feed-reports-a-delete.py`, and `changes::the_range_of_the_index_is_emptied_once_for_each_time_that_the_index_is_turned_on`.
