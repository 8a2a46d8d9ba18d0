# Bug 758: the answer to a keep shows other tenants' keys

Status: fixed.

**Found by** an independent test of the guards. A narrow role that had been given an id was sent all the snapshot's gaps.

**Cause.** The answer was the whole pin, and nothing narrowed it.

**Fix.** The machine cuts the range and the gaps to the keys that were asked about. The connection and the gateway also narrow them to the role's own.

**Cost.** None.

**Test.** `a_keep_or_a_release_holds_for_the_whole_snapshot_whatever_keys_it_names` in `crates/sim/tests/sim/snapshot_requests.rs`.
