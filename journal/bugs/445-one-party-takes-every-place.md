# Bug 445: one party's burst got others' range deletes refused

**Found by** a reader of the fix of [bug 48](48-invented-sessions.md), who noted it as a cost.

**How it showed.** While one party had 8,192 range deletes waiting, every other party's was refused as `OVERLOADED`.

**Cause.** A leader's queue of them, and the queue for the audit trail, each had only one limit for all.

**Fix.** Both count their places by party, and one gets at most seven eighths of what the others leave (`base/places.rs`).

**Cost.** One party can have 7,168 waiting.

**Through many machines.** A leader counts a party once for each machine that forwards for it, so a burst through five machines still filled its queue. The last eighth of the places now goes only to holders of at most four,
and by arithmetic it takes over 500 machines to fill. One number for a party on all machines would have made two parties that collide on one machine collide on all.

**Tests.** `a_burst_of_range_deletes_leaves_room_for_another_partys` and `a_burst_through_every_machine_leaves_a_place_for_another_party`.
