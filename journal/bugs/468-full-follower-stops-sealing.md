# Bug 468: one full disk of three had every put refused

Status: fixed.

**Found by** an independent test of the core.

**How it showed.** One disk was full and a majority had room. After a while every put was refused, since the sound machines had as many leaves as their memory allows.

**Cause and fix.** Those of [bug 467](467-full-follower-stops-relief.md). One full member stopped all sealing, so each new leaf kept its entry in memory.

**Test.** `puts_go_on_beside_a_full_follower_for_longer_than_their_leaves_would_fit_in_memory`, in the simulator. Its first version passed without the fix: all its puts went into the last segment, which was never split. It now unseals that segment first, and without the fix its puts are refused.
