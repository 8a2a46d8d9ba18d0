# Bug 504: near its peak, a cluster on slow cores sometimes forwards too many requests and serves too few

**Found by** running a sweep of 64 seeds that CI had skipped. Seed 33 served 3,551 of 8,000 requests a second with 1.52 hops, before the overload had begun, and then took 1.40 hops. Seed 62 just exceeded the limit of 1.2.

**Cause.** It is not known. The sweep passed at `ddb46317`, where the simulator did not divide its turns. Any change to the protocol also changes what a seed does, so the bug need not be new.

**Fix.** There is none, and none was tried. The sweep now has 256 seeds, so that a change is unlikely to hide the bug from all of them.

**Test.** `known_504_*` in `crates/sim/tests/sim/goodput.rs` is expected to fail.

**A lead.** In a trace of seed 5, which passes, the extra hops of the overload were not forwards. They were retries after a full queue's refusal, and came to 15% of the first attempts. We have not traced a seed that fails.
