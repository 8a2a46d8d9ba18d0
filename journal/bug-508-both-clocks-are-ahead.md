# Bug 508: a record expires early if both clocks are ahead

Status: open.

**Found by** an independent listing of the promises, which compared D60 with the design.

**Cause.** Expiry goes by the earlier of the wall clocks and the time at which the retention was set, plus what has elapsed. Both are ahead if the wall clocks were wrong when it was set, or are ahead now while a monotonic clock has run fast.

**Why it is open.** A cluster in which every clock is a minute ahead receives the same inputs as a true one a minute later, which must remove the record (D61). No rule can keep both promises then.

**Test.** `known_508_*` in `crates/sim/tests/sim/retention.rs`.
