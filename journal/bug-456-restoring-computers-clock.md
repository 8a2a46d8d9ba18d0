# Bug 456: a fast clock on the computer that restores can later lower revisions

Status: partly fixed.

**Found by** an independent test of the fixes of the index and of retention.

**How it shows.** The restored cluster's revisions are as far ahead as that clock. If it is lost too, and the same backup is restored from a sound computer, a key gets a lower revision than it has had.

**Cause.** The fix of bug 360 trusts that one clock. We kept the fix, since the old bug took one wrong clock and one restore, and this takes one wrong clock and two.

**Fix.** The restore sends its clock apart from the backup's last revision, and each group goes by the median of that clock and its own. A request without a revision can take no counter beyond the group's clocks, so a proxy now passes it on. That also mends a restore through a proxy beside one slow clock.

**Cost.** A restore through a proxy makes two requests for each extent.

**Test.** `tests/known-issues/fixed/456-restoring-computers-clock.py`. Its plain variant and `slow proxy` failed without the fix.

**What is left.** A cluster of one has two clocks, and cannot tell a fast one on the restoring computer from a slow one of its own. It still takes the later, as `456-cluster-of-one-trusts-a-fast-clock.py` shows. A proxy passes on no revision ([bug 455](bug-455-proxy-raises-revisions.md)), so a restore through one does not pass a backup whose revisions were ahead of the time of day.

No restore can keep D118 whatever the clocks say. Take two runs that restore one backup into equal new clusters, at equal readings of all clocks. In the second, that had been done once before, the cluster was written to and lost, and the clocks were set back. Nothing that survives tells the runs apart, so the second gives out the same revisions again.

An independent test of the median found two more cases, each with one member down. A restore on a node's own computer counts that clock twice. And any proxy may give a time, so beside one fast clock it can take all depots' revisions ahead, which it could not before. Neither has a case in CI, and we have tried no fix.
