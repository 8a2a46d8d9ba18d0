# Bug 358: a partial answer vouched for a time that the index had not reached

**Found by** an independent check of recorded requests. The clocks were a day ahead for two seconds, and a partial `where` later claimed to have all that was written before tomorrow.

**Cause.** The time was made from a revision. Revisions follow a clock forward and never back.

**Fix.** The leader notes the time of day beside its last revision, and vouches for that time once the revision is indexed. It begins again when its clock goes back, or when the group takes over leaves.

**Cost.** After an election or a handoff, a partial answer names no time until that group has caught up once.

**What else we considered.** Giving no time while the counter is ahead of the clock is wrong again once the clock has caught up.

**Test.** `a_partial_answer_vouches_for_no_time_after_a_scan_that_it_lacks` in `crates/sim/tests/sim/whole_index.rs`.
