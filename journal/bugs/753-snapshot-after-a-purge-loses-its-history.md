# Bug 753: a snapshot that is opened soon after a purge loses its history

Status: fixed.

**Found by** an independent test of snapshots. Five seconds after `delete --purge`, a new snapshot was too old for the key's neighbours.

**Cause.** A machine forgot the past of the purged keys in every tick for as long as it remembered the purge: 30 s after its end, or ten minutes if it was interrupted.

**Fix.** Once a replica has been rewritten, a past whose layers are all later than the delete is spared. After the second round nothing more is forgotten.

**Cost.** None. After an interrupted purge, a leaf that moves to another machine within ten minutes still loses its past, since that machine does not know the delete's revision.

**Test.** `a_snapshot_that_is_opened_after_a_purge_keeps_its_history` in `crates/sim/tests/sim/snapshot_requests.rs`.
