# Bug 378: one invented receipt got other callers refused

**Found by** an independent test of the guards.

**How it showed.** After an election, a scanner presented its receipt of the former term with the index set to 1. Another depot's client then got `RolledBack` for 20 of 20 requests.

**Cause.** A group that asks another about a receipt takes a refusal to hold for every later index of that term. That is true of lost entries, but a receipt was also refused if its index lay before its term began.

**Fix.** The group that is asked refuses only what it could have lost. It knows the term's first index, so it can tell that no such receipt was ever given, and the asker learns nothing from it.

To remember a refusal only for its exact index was the other choice. After a real rollback each client has another index, so each would need a question of its own, and a request is served unchecked after half a second.

**Cost.** None. During an upgrade, a leader of the older release still answers in the old way.

**Test.** `a_receipt_for_an_entry_from_before_its_term_refuses_nobody_who_was_served_in_that_term` failed without the fix.
