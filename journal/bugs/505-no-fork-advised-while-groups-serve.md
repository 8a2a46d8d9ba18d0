# Bug 505: `status` advised no fork while the groups served, and a drain waited for ever

**Found by** seed 85009125, once the seeds no longer [excused every stop](../replaced-tests.md#tests-of-the-simulator-that-were-made-strict-again) of a cluster that had lost half of its electors.
Two machines of four had lost their watermarks, and two could not pass their restart checks. All four ran, so every group served. A drain did not end, and `status` said only to start more machines.

**Cause.** `status` advised a fork only if some group had stopped.

**Fix.** It also advises one if every machine is up, since nothing else can then end the check.

**Test.** The seed, which is in `failed-seeds.txt`, fails for want of advice without the fix. With it, the seed forks and meets [bug 509](509-drained-survivor-leaves-a-fork.md). A change to the protocol can move it, and no staged test tells this story yet.
