# Bug 354: leaves that a giver took back were never indexed

**Found by** an independent test of queries, which stalled a handoff, turned the index on, and drained the receiver. `where` was empty and whole for 79 of 120 parcels.

**Cause.** A debt was paid past leaves that were in a handoff, since their receiver would owe them. Taking them back made no debt.

**Fix.** A debt waits at such a leaf until the handoff has ended either way. That is the leader's choice, so it works in format 8. From format 9 on, a take-back also goes through the same function as a handoff (`ops/index/transfer.rs`).

**Cost.** A stalled handoff holds up the rest of that debt. Answers are partial during such a handoff anyway.

**Test.** `leaves_that_are_taken_back_are_indexed` in `crates/sim/tests/sim/whole_index.rs`. Without the fix a whole answer had 8 of 20 scans.
