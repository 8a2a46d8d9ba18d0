# Bug 541: a backup missed a delete just before it copied what a retention had left

Status: fixed from format 9 on.

**Found by** a review of [how a backup changes over after `finalize`](../why-a-record-went.md).

**How it showed.** A scan that a retention covered but had not removed was deleted in the five seconds before the backup copied such scans again. A restore brought it back.

**Cause.** To copy them, the backup sets its cursor back to the beginning, and the feed reports no deletes to a reader that has seen nothing.

**Fix.** Each link of that copy stores the places that those keys had. The pass that ends it claims no new point, and sets them back there. The next pass follows at once, and hears of every delete since. At first only the process knew those places, so an interruption lost them.

**Test.** `a_delete_is_obeyed_although_it_comes_just_before_a_backup_copies_what_a_retention_has_left`, and `a_delete_is_obeyed_although_the_copy_of_what_a_retention_has_left_is_interrupted`.

**Cost.** The changes of those keys during the copy are stored twice.
