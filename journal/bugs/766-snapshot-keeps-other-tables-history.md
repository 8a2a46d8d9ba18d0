# Bug 766: a snapshot of one table keeps the old values of others

Status: fixed.

**Found by** an independent test. Four snapshots of a table with one key made another of 80 MB take 391 MiB.

**Cause.** A leaf kept its past for every pin of its group.

**Fix.** The sweep keeps a past only for pins that overlap the leaf, and for those of the last twelve seconds. Keeping nothing for other pins from the start looked simpler. But a slow opening relies on what is kept for the quick ones that overtake it, and a stream of those would have made it begin again for ever.

**Cost.** Other keys' old values are still copied, and kept for some seconds.

**Test.** `a_snapshot_keeps_no_history_for_other_keys` in `crates/sim/tests/sim/snapshot_requests.rs`.
