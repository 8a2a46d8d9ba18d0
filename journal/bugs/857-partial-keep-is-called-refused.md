# Bug 857: a keep or a release that had acted on some ranges was called refused

Status: fixed.

**Found by** reading the fixes of the snapshots' requests.

**How it showed.** With one range down, `release_snapshot` ended the snapshot in all other groups, and its error said that nothing was changed.

**Cause.** The client treats these requests as reads, whose every failure is a refusal. Only the command line said otherwise.

**Fix.** Rust, Python and gRPC call the outcome unknown, unless the request was invalid or denied. A snapshot that has ended for some keys is still `SnapshotTooOld`, since calling again cannot help.

**Cost.** A program that repeated the call after `Refused` must do so after `OutcomeUnknown`. A keep that reached no machine is unknown too.

**Test.** `what_is_said_of_a_snapshot_beside_a_range_that_is_down_names_its_table`, in `crates/cli/tests/processes/tables.rs`.
