# Bug 765: a proxy or a backup ends any hold, and the trail has no entry

Status: fixed.

**Found by** an independent test of the guards.

**Cause.** The request by which a backup ends its hold was not an act, and a hold had no owner.

**Fix.** Every end is recorded as `release`. From format 11 on a hold has the name that last placed it, and no other may end it but by `rightlink release`. Another name may move it, since a backup can be carried on under another certificate, and that is recorded as a release too.

**Cost.** A backup that ends its hold adds an entry to the trail.

**Test.** `snapshots_and_holds_are_ended_only_by_their_owners_and_admins` in `crates/cli/tests/processes/snapshots.rs`.

**Since then.** Another name may move only a hold that has lapsed ([bug 858](858-another-name-takes-a-hold-over.md)).
