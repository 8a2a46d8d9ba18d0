# Bug 266: a bulk load could take a node with a slow disk past its memory bound

Status: fixed.

**Found by** [a test of bulk loads](../after-a-bulk-load.md#memory).

**How it showed.** New segments piled up on a follower whose disk counted as slow. Each keeps the pages of all its leaves until it is laid out.

**Cause.** Leaders pause for a follower that lags in its layouts, but on purpose not for a slow disk.

**Fix.** Such a follower takes no entries while it is short of memory and lags, provided that the others can commit without it. It catches up later. The cost is that new writes have two copies meanwhile.
If the group needs it for a majority, it takes them as before.

**Test.** `few_segments_wait_on_a_follower_whose_disk_is_slow`, which was expected to fail. We have not run this on real processes.
`it_does_not_wait_for_one_that_lays_out_nothing` took the follower's backlog as proof that the leader had gone on sealing. It now demands the same number of segments of the leader itself.
