# Bug 450: `restore --merge` replaced a newer value with an older one

Status: fixed

**How it showed.** An independent test of the recovery fixes gave a cluster two histories and followed the runbook. It backed up the side that ran on images, kept the disk with the later value, and merged the backup. The merge replaced the later, acknowledged value with the older one, and exited with 0. No release had this bug.

**Cause.** The [attempt at bug 41](41-merge-keeps-reverted-values.md#a-failed-attempt) let a merge replace a salvaged record if the backup's cursor was past the survivor's newest revision. That proves something only within one history. Revisions follow the time of day, so one later write of any key of that group put the cursor of the rolled-back history ahead.
There may have been a second route, which was not reproduced: a recovery skips undecided conditional writes, which lowers the revisions of the salvaged writes after them.

**Fix.** The attempt is undone, with its list in the roster, which only the unreleased format 9 had. A merge never overwrites a record. We did not try to compare the cursor's receipt with the survivor's history, which would have left the second route.

**Cost.** Bug 41 shows after small recoveries again: the merge keeps a value that was set back, says so and exits with 1. That destroys nothing. [A later attempt](41-merge-keeps-reverted-values.md#the-second-attempt) compares the histories. The second route went with [bug 452](452-recovery-drops-a-conditional-write.md).

**Test.** `tests/known-issues/fixed/450-merge-overwrites-a-later-write.py`, which failed before the fix. In its control the side of the images takes no write.
