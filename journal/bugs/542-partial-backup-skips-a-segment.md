# Bug 542: one damaged leaf made a partial backup leave out its whole segment

Status: fixed.

**Found by** an independent test of the fixes of backups.

**How it showed.** With 12 flipped bits among 600,000 records, lookups of about 500 keys were refused, and `backup --partial` left out over 60,000.

**Cause.** The feed read a segment whole, and the backup skipped to the end of the node that was refused.

**Fix.** The feed reads a damaged segment a leaf at a time, and its refusal names the damaged leaf's keys. The backup goes on after those, and so does any other reader of the feed. At first that worked only on one machine: another that forwarded the request retried it, and gave up without naming the keys.

**Test.** `the_feed_gives_every_sound_leaf_of_a_damaged_segment_and_says_where_the_others_end` in `crates/sim/tests/sim/segments.rs`.

**Cost.** A partial backup waits for each damaged leaf, and for one timeout more than it did.
