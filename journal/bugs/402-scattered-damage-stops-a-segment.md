# Bug 402: damage in three different leaves stopped a whole segment

Status: fixed.

**Found by** an independent test of the tree and its storage.

**How it showed.** Each replica had one damaged record of the same segment. Every record had two sound copies, yet nothing was repaired and puts were refused.

**Cause.** A peer sent all of a segment or nothing, and a replica used only an answer for all of its keys.

**Fix.** A peer sends each leaf that it can read of a damaged segment. Each takes the damaged page's place for its keys, and that page is clipped to the rest. The messages are the same, so this works before `upgrade finalize`.

**A wrong guess.** We thought that with one member down, a replica would have to rescue its own sound leaves. The test passed without that code: such a leaf reaches the peer, and comes back from there.

**What is left.** A peer sends nothing of a segment on which a read hangs, since finding the leaf costs a thread.

**Test.** `a_segment_is_repaired_from_replicas_that_have_each_lost_another_leaf_of_it`, in the simulator, with three members and with two.
