# Bug 812: `get --snapshot` and `rewind` found nothing in a table that was made again

Status: fixed.

**Found by** an independent check of a record of clients' requests, on real processes. `d796e2ab` has it too.

**How it showed.** A machine was cut off while a table was dropped and made again. As the cut ended, `get --snapshot` through it exited with 1 for a record that the snapshot had, and `rewind` said that there was nothing to rewind.

**Cause.** The machine took the name for the old table, and the group read that number at the snapshot, where it was empty.

**Fix.** Since [bug 706](706-final-refusals-from-an-old-roster.md), a machine that hears no majority gives out no name. A name can still be a second old, so the leader now also refuses to read a table at a snapshot if its log or its roster has dropped that.

**Cost.** None. A backup reads changes, and still passes.

**Test.** `a_leader_refuses_to_read_a_dropped_table_at_a_snapshot`, in `crates/protocol/src/machine/races/tables.rs`.
