# Bug 480: the index's build stood still on nodes with a small cache

Status: fixed.

**Found by** a measurement of the whole build, over 25 million records with `--cache-mb 32` and a light load.

**How it showed.** After seven million entries, the build made only half a million in five minutes, and none at all for up to 45 s. The nodes were idle and held 175 MiB of the 288 that they may.

**Cause.** The fix of [bug 398](398-index-build-passes-the-memory-bound.md) had entries wait while any member's cache was squeezed. With that cache, this means 160 MiB for all other uses, which a node at rest can seem to have.
Its gauge added the heap's gaps as of its last growth, even after they had been filled, and so reported more than the process held. No pause could end that.

**Fix.** Entries wait only once the cache has given up all that it can, and then only for the next checkpoint. Our first fix lacked that last part, and [a whole build](506-large-index-builds-slowly.md) stood still again at 96%, after a peak of memory. It was not repeated with the final one. A squeezed cache still lowers the backlog at which they wait. And the gauge counts no more gaps than there are.

**Cost.** A build may take 64 MiB more than it did.

**Tests.** `the_build_goes_on_beside_a_follower_that_is_short_of_memory_at_rest`, and the gauge's test in `cli/src/memory.rs`.
