# Bug 560: a snapshot amends a segment that the replica lacks

Status: open. It has been seen only in the simulator.

**Found by** [the last check of the promises](the-last-check.md#the-third-pass), in one of 1,000 new seeds.

**How it showed.** A replica that was taking a snapshot panicked with "a snapshot amends a segment that is not here", in `take_item` of `crates/protocol/src/replica/snapshot/incoming.rs`. The cluster had format 9, no cache and segments of two leaves.

**Cause.** It is unknown. The source sent only the changes to a segment, and the receiver had no such segment, or a later one. [Bug 282](bug-282-a-copy-loses-a-segment.md) had the same panic, and there a copy had lost a segment. We have not ruled that out here.

**Fix.** None was tried, for want of time.

**Test.** CI has none. On `883e7928`, `rightlink-sim --seed 99400686 --trace` replays it. The seed passes on `7128165d`, but no change between them was aimed at this bug, and any change to the protocol changes what a seed does.
