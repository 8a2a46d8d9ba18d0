# Bug 398: the index's build took nodes to twice their memory bound

**Found by** an independent stress test. Over 25 million records, with a cache of 32 MiB, nodes peaked at 556 to 651 MiB. Their bound was 288.

**Cause.** Entries were taken however far the checkpoints and the tidying of cold leaves had fallen behind. We did not find out which of the two held the memory.

**Fix.** That of [bug 394](394-index-build-fills-memory.md): entries wait while any member has such a backlog, or its cache has [given up all that it can](480-index-build-stands-still.md).

**Test.** `the_build_waits_for_the_checkpoint_of_a_follower_that_has_no_memory_to_spare` gives a follower a reading of its memory. No test in CI measures a real build. We ran the stress test again once, on a real disk of a crowded computer. After 330 s of the build the peaks were 153 to 178 MiB.
A whole build, a retention after it, and 100 million records were not run.
