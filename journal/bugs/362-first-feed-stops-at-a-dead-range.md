# Bug 362: a first feed held back all keys behind a dead range

Status: fixed.

**Found by** an independent test of queries.

**How it showed.** All machines restarted, and those of the first group stayed away. `changes` printed nothing and held back all keys, while `scan` served other depots.

**Cause.** A feed skips the range that a refusal names. The search named the fences of the last fact that it had, which after a restart covers all keys, or no range if that fact was no leaf's.

**Fix.** Before it refuses, a search has asked the survey, which knows how far the keys go that no live group holds. The refusal now names no more than those.

**Test.** `a_refusal_names_no_keys_that_a_live_group_serves`, in `crates/sim/tests/sim/dead_ranges.rs`.
