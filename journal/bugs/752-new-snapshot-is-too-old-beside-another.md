# Bug 752: a snapshot that has just been given is too old

Status: fixed.

**Found by** an independent record of clients' requests, in one opening of 2,718. Another snapshot had been opened and a range deleted meanwhile, and `rewind` brought back none of 40,000 records.

**Cause.** A pin that arrived within another's leap counted as in time, on the grounds that whatever was kept for that one serves it too. A range delete, an expiry and a join keep less than that.

**Fix.** If its counter has passed the revision, the leader looks at the leaves themselves, and calls the pin late unless each can be read. That covers every way of losing history, so we did not mend the three one by one. The opening then begins again.

**Cost.** One pass over the headers of the snapshot's leaves, only when a pin has been overtaken.

**Test.** `a_snapshot_that_is_overtaken_by_another_and_a_range_delete_can_be_read` in `crates/sim/tests/sim/snapshot_requests.rs`. The earlier case of seed 1000172, which had no test, is `a_leaf_that_changes_and_moves_while_a_snapshot_is_being_opened_can_be_read_at_it`.
