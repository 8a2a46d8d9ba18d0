# Bug 463: a drain could make `where` report a false rollback

Status: fixed.

**Found by** a seed of the simulator.

**How it showed.** A client was refused as if a retired group had been rolled back. No release had the bug.

**Cause.** Since the fix of bug 323, `where` returns a receipt of every group, even of one that is empty and retiring. That group's log can grow after it has told the roster where it ends.

**Fix.** A group that is sealed to retire gives no receipts. It has no records for them to protect.

**Test.** `parcels_are_found_through_faults_moves_losses_and_switches_of_the_index`.
