# Bug 456: a fast clock on the computer that restores can later lower revisions

Status: open.

**Found by** an independent test of the fixes of the index and of retention.

**How it shows.** The restored cluster's revisions are as far ahead as that clock. If it is lost too, and the same backup is restored from a sound computer, a key gets a lower revision than it has had.

**Cause.** The fix of bug 360 trusts that one clock. We kept the fix, since the old bug took one wrong clock and one restore, and this takes one wrong clock and two.

**Fix to try.** Count that clock as one more among the group's, and take the median.

**Test.** `tests/known-issues/456-restoring-computers-clock.py`.
