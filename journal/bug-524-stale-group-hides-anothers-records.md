# Bug 524: a scan missed a key that was put after the parcel index was turned off

Status: fixed

**Found by** an independent check of a record against every promise, under short pauses and cuts.

**How it showed.** `get` found a key that begins with eight `0xff` bytes, while a scan, a count and a range delete missed it and exited with 0.

**Cause.** A group that had the index on answered for all the rest of the index's range. Another group, which had already turned it off, took puts in its own part. The fix of [bug 356](bug-356-blocked-index-hides-records.md) had ordered only the way on.

**Fix.** A group answers only for its own extent, and gives a cursor for what lies beyond (`ops/index/hide.rs`). That holds for scans in both directions, counts, the feed and range deletes, and in format 8 too.

**What else we considered.** A put could wait until every group in the range has turned the index off. But an empty leaf can move to a group that has not, after that check.

**Cost.** While the index is on, a scan, count, feed, backup or range delete with no upper bound asks every group that holds a part of the index, and fails if one is down. It used to need only the first.

**Test.** `a_group_that_still_has_the_index_on_hides_no_record_of_another` in `crates/sim/tests/sim/whole_index.rs`. Without the fix its first scan lacks the key.
