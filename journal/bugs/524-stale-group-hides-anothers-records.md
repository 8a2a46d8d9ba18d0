# Bug 524: a scan missed a key that was put after the parcel index was turned off

Status: fixed

**Found by** an independent check of a record against every promise, under short pauses and cuts.

**How it showed.** `get` found a key that begins with eight `0xff` bytes, while a scan, a count and a range delete missed it and exited with 0.

**Cause.** A group that had the index on answered for all the rest of the index's range. Another group, which had already turned it off, took puts in its own part. The fix of [bug 356](356-blocked-index-hides-records.md) had ordered only the way on.

**Fix.** A group answers only for its own extent, and gives a cursor for what lies beyond (`ops/index/hide.rs`). That holds for scans in both directions, counts, the feed and range deletes, and in format 8 too.

**What else we considered.** A put could wait until every group in the range has turned the index off. But an empty leaf can move to a group that has not, after that check.

**Cost.** While the index is on, a scan, count, feed, backup or range delete with no upper bound asks every group that holds a part of the index, and fails if one is down. It used to need only the first.

**Test.** `a_group_that_still_has_the_index_on_hides_no_record_of_another` in `crates/sim/tests/sim/whole_index.rs`. Without the fix its first scan lacks the key.

**What the fix broke.** An independent test of it showed two faults, which were never released.

- A step that had been narrowed to end before the range went on, by a stale route, to another group, and ended the whole delete there. It now gets its own end back when it leaves a replica. `a_range_delete_by_a_stale_route_goes_on_in_the_range_of_a_former_index` failed without that.
- `audit` listed each step in the range as an act of its own, since such a step has no effect by which to join it to the next. They are now joined while their first keys ascend (`steps_without_effect_in_the_range_of_the_index_…`).
