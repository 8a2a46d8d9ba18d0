# Bug 767: a scanner is denied a consistent read of its own depots

Status: fixed.

**Found by** an independent test of the guards, with `scanner:17,40-49`.

**Cause.** A snapshot is of one range, so the client asked for the depots in between too.

**Fix.** A role may open a snapshot whose first and last keys are its own. That gives it no right to read, and the gaps that it is told of are narrowed.

**Cost.** Its snapshot also keeps the history of the depots in between.

**Test.** `a_snapshot_may_span_others_depots_between_two_of_the_roles_own` in `crates/access/src/role.rs`, and `snapshots_and_holds_are_ended_only_by_their_owners_and_admins` in `crates/cli/tests/processes/snapshots.rs`.
