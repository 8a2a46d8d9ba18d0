# Bug 856: a snapshot was kept through the view of a dropped table

Status: fixed.

**Found by** an independent test of the Python client.

**How it showed.** At a machine that had just woken, `keep_snapshot` on the view of a dropped table returned `True`. The snapshot had really been kept, but the manual says that such a view is refused.

**Cause.** A keep reads no record, so it meets no leader's note of the drop. Only the roster of the machine that took it was asked, which was old.

**Fix.** Before a view keeps a snapshot, the client looks its table's name up again, which a machine confirms with the roster's leader. Opening a snapshot ends with such a keep.

**Cost.** One more round trip for a keep through a table's view.

**What is left.** A release is not held up by that, and neither is a keep while no machine can say what the name means.

**Test.** `no_snapshot_is_kept_through_a_table_that_has_been_made_again`, in `crates/client/src/tests.rs`, with a machine that the test plays.
