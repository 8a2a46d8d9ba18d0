# Bug 757: a narrow role works out the id of another's snapshot, and releases it

Status: fixed.

**Found by** an independent test of the guards, with one guess.

**Cause.** Ids came from the machine's ordinary generator, whose seed can be worked out from a ticket. Whoever had an id could release the snapshot.

**Fix.** Ids pass through a hash whose key comes from the machine's private key. From format 11 on a pin has an owner, and only that name or an admin may release or shorten it. A proxy names its caller, but cannot make it an admin.

**Cost.** A job that releases a snapshot must use the name that opened it, or be an admin that calls a machine.

**Test.** `a_caller_can_neither_end_nor_crowd_out_anothers_snapshot` in `crates/sim/tests/sim/snapshot_requests.rs`, and `snapshots_and_holds_are_ended_only_by_their_owners_and_admins` in `crates/cli/tests/processes/snapshots.rs`. No test tries to guess an id.
