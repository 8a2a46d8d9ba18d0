# Bug 517: a flood through many machines gets others' writes refused

Status: fixed.

**Found by** the author of the fix of [bug 510](510-one-party-fills-a-leader.md), by arithmetic.

**How it shows.** One party has 128 KiB of values under way through each of 32 machines, and more besides. The leader's queue then has no room for another party. Through 31 machines it has.

**Cause.** Each node numbers its parties by a secret hash of its own, so a leader cannot tell that the 32 are one.

**Fix.** A party's number is a plain hash of its name, and all gateways have one number. A leader counts values by those numbers, whichever machine forwards them.
The secret kept a caller from choosing another's number. But with TLS the authority chooses the names, and without it any caller may delete everything.

**Cost.** One pair of parties in 65,535 shares as one on every machine, and no longer on one machine until its restart. What a node of an earlier release forwards still counts apart.
The callers of gateways more often get the quarter of [bug 510](510-one-party-fills-a-leader.md) in place of the half.

**Test.** `a_flood_through_many_machines_leaves_room_in_the_queue_for_another_party`, on the leader's budget alone.
