# Bug 496: an idle machine sends 11 envelopes a second, where the limit was under ten

**Found by** putting back a limit on idle traffic, which had been raised from 10 to 13. The machines send 11 envelopes a second.

**Cause.** It is not known. The commit before the one that raised the limit, `c7c9b7f6`, keeps a machine awake while it has any evidence against a peer. That is our guess.

**Fix.** There is none, and none was tried.

**Test.** `known_496_*` in `crates/sim/tests/sim/silence.rs` is expected to fail.
