# Bug 445: one party's burst got others' range deletes refused

**Found by** a reader of the fix of [bug 48](bug-48-invented-sessions.md), who noted it as a cost.

**How it showed.** While one party had 8,192 range deletes waiting, every other party's was refused as `OVERLOADED`.

**Cause.** A leader's queue of them, and the queue for the audit trail, each had only one limit for all.

**Fix.** Both count their places by party, and one gets at most seven eighths of what the others leave (`base/places.rs`).

**Cost.** One party can have 7,168 waiting. A leader counts a party once for each machine that forwards for it, so a burst through five machines at once can still fill its queue.

**Test.** `a_burst_of_range_deletes_leaves_room_for_another_partys`.
