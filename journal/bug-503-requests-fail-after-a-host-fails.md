# Bug 503: when a host of a busy cluster fails, requests can fail although the survivors can carry the load

**Found by** giving the test of [bug 73](bug-73-large-clusters.md) its hundred seeds back. It had been cut to eight, which pass. Seeds 36, 38, 45, 48, 90, 109, 111 and 117 failed from 2 to 574 requests, all within 12 s of the fault. Every run recovered.

**Cause.** It is not known. The simulator began to divide turns in the same change, and the hundred seeds were not run without that.

**Fix.** There is none, and none was tried.

**Test.** `known_503_*` in `crates/sim/tests/sim/host_failure.rs` is expected to fail.
