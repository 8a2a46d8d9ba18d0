# Bug 455: any proxy could take a group's revisions to their ceiling

Status: fixed.

**Found by** an independent test of the fixes of the index and of retention.

**How it showed.** An add-only proxy of one depot asked for the greatest revision. After a restore, another depot's key got the same revisions again, and a stale condition held. No release had the bug.

**Cause.** The fix of bug 360 gave its new request the rights of a lookup.

**Fix.** Only an admin or a machine may make it, and no proxy passes it on. So a restore through a proxy goes by the groups' clocks alone.

**Test.** `tests/known-issues/fixed/455-proxy-raises-revisions.py`.
