# Bug 560: a snapshot amends a segment that the replica lacks

Status: fixed. It was seen only in the simulator, and lost no records.

**Found by** [the last check of the promises](../the-last-check.md#the-third-pass), in one of 1,000 new seeds.

**How it showed.** On `883e7928`, in seed 99400686, a replica that was taking a snapshot panicked with "a snapshot amends a segment that is not here".

**Cause.** A replica goes on applying its log while it copies, and gives the copy up once the log has reached the first state that the copy saw. But it tested that only after it had staged a batch of items.
This replica asked for a snapshot at entry 221, and had applied entry 223 when the snapshot of entry 222 came. By then it had no segment with the fences that the snapshot amended.

**No records were at risk.** We first suspected a copy that had lost a segment, as in [bug 282](282-a-copy-loses-a-segment.md). Printing the items showed that nothing had been staged yet.
A replica's own nodes are newer than a snapshot only if the log has overtaken the copy. The same poll then gives that copy up, before it can be installed. The harm was the panic, which stops the node.

**Fix.** A stream stages no item of a copy that the log has overtaken. The assertion stays, since it is what revealed bug 282.

**Test.** `a_snapshot_that_the_log_has_overtaken_amends_nothing` delays two appends and a snapshot, and has the same panic without the fix.
With the fix on `883e7928`, the seed's trace is the same up to the moment of the panic, and the seed passes.
