# Bug 858: another name with the role `backup` could take a hold over

Status: fixed.

**Found by** reading the fix of bug 765.

**How it showed.** A second certificate moved the first one's hold to the end, so that expiry no longer waited for that backup. The trail recorded it.

**Cause.** Only ending a foreign hold was denied. Moving one was allowed so that a backup could be carried on under another certificate, but it can do all that ending does.

**Fix.** Both are denied until the hold has lapsed.

**Cost.** A backup that is carried on under another name warns that it cannot move the hold. The old hold keeps all that it needs meanwhile, and so keeps more from expiry, until an admin releases it or it lapses.

**Test.** `snapshots_and_holds_are_ended_only_by_their_owners_and_admins`, in `crates/cli/tests/processes/snapshots.rs`.
