# Bug 554: a forgotten write lost its cause if its first attempt was answered last

Status: fixed. No answer was wrong.

**Found by** the simulator's seed 99205019, once the fix of [bug 546](546-moving-edges-cost-forwards.md) had shifted its timing.

**How it showed.** A put outlived its session, which lasts 600 ms in that seed. Its outcome was rightly unknown, but the failure's kind was `UNKNOWN` and not `FORGOTTEN`, so the judge took a healthy leaf for unavailable.

**Cause.** The router takes a first attempt's `FORGOTTEN` for `UNKNOWN` once it has made another, which may yet succeed. That answer replaced the `FORGOTTEN` of the later attempts if it came after them.

**Fix.** `UNKNOWN` no longer replaces `FORGOTTEN` as an operation's cause (`Operation::fail`).

**Tests.** `a_forgotten_write_says_so_although_its_first_attempt_is_answered_last`, and the seed.
