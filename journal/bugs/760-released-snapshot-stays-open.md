# Bug 760: a released snapshot stays open

Status: fixed.

**Found by** two independent tests. It stayed listed if its keys had moved, and readable if it was released through a table or with bounds. The first is [bug 630](630-released-snapshot-is-listed.md).

**Cause.** A release went only to the present homes of the keys that it named, and a group never dropped a pin whose keys it had given away.

**Fix.** A release covers all the snapshot's keys, or fails. A group names only pins whose keys it serves, and from format 11 on its leader drops the others. It waits while a handoff is arriving, whose pins come before its leaves. Keys may return before that, so a handoff also carries their recent releases. We found that by reading, and only the seeds could show it.

**Cost.** One log entry when a snapshot's last leaf leaves a group.

**Test.** `snapshots_whose_keys_have_moved_are_released_and_leave_their_places_free` and `a_keep_or_a_release_holds_for_the_whole_snapshot_whatever_keys_it_names` in `crates/sim/tests/sim/snapshot_requests.rs`. The seeds fail a snapshot that is listed after its release.
