# Bug 494: a client takes about five seconds to begin refusing an overload early

**Found by** putting back the limits of the six tests that [the client's windows](../windows.md#replaced-tests) had widened. One passes with its old limit and keeps it: a slow bottleneck refuses early from 15 s on. The other five fail.

**Cause.** The client sheds nothing before a deadline has been missed, since it cannot tell an overload from a cold start any sooner.

**Fix.** There is none, and none was tried. Shedding sooner must not bring back bugs 56 and 89.

**Test.** `known_494_*` in `crates/core/src/client/tests/pressure.rs` is expected to fail.
