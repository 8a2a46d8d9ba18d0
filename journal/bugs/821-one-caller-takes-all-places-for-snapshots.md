# Bug 821: one caller can take all the places for snapshots

Status: fixed.

**Found by** a review of the known limits.

**Cause.** A group's places were divided only between snapshots of all keys and of a part.

**Fix.** From format 11 on, a name gets another place, or more bytes, only while it has less than three times what is free.

**Cost.** With TLS, one name can have 144 snapshots of parts of one group's keys instead of 192, or 192 of all keys instead of 256.

**Test.** `a_caller_can_neither_end_nor_crowd_out_anothers_snapshot` in `crates/sim/tests/sim/snapshot_requests.rs`.
