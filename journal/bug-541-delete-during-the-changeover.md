# Bug 541: a backup missed a delete just before it copied what a retention had left

Status: fixed from format 9 on.

**Found by** a review of [how a backup changes over after `finalize`](why-a-record-went.md).

**How it showed.** A scan that a retention covered but had not removed was deleted in the five seconds before the backup copied such scans again. A restore brought it back.

**Cause.** To copy them, the backup sets its cursor back to the beginning, and the feed reports no deletes to a reader that has seen nothing.

**Fix.** That pass claims no new point, and stores the cursor from before it. The next pass follows at once, and hears of every delete since.

**Test.** `a_delete_is_obeyed_although_it_comes_just_before_a_backup_copies_what_a_retention_has_left`.

**Cost.** The changes of those seconds are stored twice. If the pass stores a link and is then interrupted, the earlier cursor is lost and the delete is missed. That is listed with [bug 341](bug-341-corrected-scan-expires.md).
