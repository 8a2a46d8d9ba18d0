# Bug 504: near its peak, a cluster on slow cores sometimes forwards too many requests and serves too few

**Found by** running a sweep of 64 seeds that CI had skipped. Seed 33 served 3,551 of 8,000 requests a second with 1.52 hops, before the overload had begun, and then took 1.40 hops. Seed 62 just exceeded the limit of 1.2.

**Cause.** It is not known. The sweep passed at `ddb46317`, where the simulator did not divide its turns. Any change to the protocol also changes what a seed does, so the bug need not be new.

**Fix.** None was aimed at it. With [the fair queue](../admission.md), which the simulator now shares with the server, all 256 seeds passed on one commit, where 7 had failed. We closed the bug on that, which was wrong: seed 94 failed on the next build that was swept.
That queue refuses only a client that holds more than an even share, which fits the lead below. Other changes came in the same hours, and we did not run the sweep without them.

**Test.** `known_504_*` in `crates/sim/tests/sim/goodput.rs` is expected to fail again, with its seeds and limits unchanged.

**A lead.** In a trace of seed 5, which passes, the extra hops of the overload were not forwards. They were retries after a full queue's refusal, and came to 15% of the first attempts. We have not traced a seed that fails.
