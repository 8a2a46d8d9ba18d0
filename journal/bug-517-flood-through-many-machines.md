# Bug 517: a flood through many machines gets others' writes refused

Status: open. No fix has been tried.

**Found by** the author of the fix of [bug 510](bug-510-one-party-fills-a-leader.md), by arithmetic.

**How it shows.** One party has 128 KiB of values under way through each of 32 machines, and more besides. The leader's queue then has no room for another party. Through 31 machines it has.

**Cause.** Each node numbers its parties by a secret hash of its own, so a leader cannot tell that the 32 are one. The nodes would have to share that secret.

**Test.** `known_517_a_flood_through_many_machines_leaves_room_in_the_queue_for_another_party`, on the leader's budget alone.
