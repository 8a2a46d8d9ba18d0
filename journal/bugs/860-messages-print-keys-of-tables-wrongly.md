# Bug 860: some messages printed a table's keys as scans or as raw bytes

Status: fixed.

**Found by** an independent test of snapshots, and by reading.

**How it showed.** A partial `snapshot list` gave its gap with the table's raw prefix. A range delete that stopped, its progress, a feed's refusal of a cursor and Rust's `ScanError` printed `b/17` as `b\x2f17`, or twelve bytes as a depot and a time.

**Cause.** Each used the notation of the default table.

**Fix.** The client shows bounds by its own table's kind, and a range of the tree by the tables in it, with the code that `status` uses. `ScanError` does not know its table, so its text no longer has the cursor, which is in `rest`.

**Cost.** None.

**Test.** `a_range_delete_says_how_far_it_got_as_its_table_writes_keys` in `crates/client/src/tests.rs`, and `what_is_said_of_a_snapshot_beside_a_range_that_is_down_names_its_table` in `crates/cli/tests/processes/tables.rs`.
