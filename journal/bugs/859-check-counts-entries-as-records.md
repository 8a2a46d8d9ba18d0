# Bug 859: `check` counted entries of the parcel index as records

Status: fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** With the index on, it gave 202 records where `count` gave 101.

**Cause.** It added up all that the leaves hold.

**Fix.** From format 11 on, each leaf's report and each stretch say how many of their records are entries. `records` leaves those out, and `--json` has them as `index_entries`.

**Cost.** Two searches in each leaf that is checked.

**What is left.** Before format 11 the figure includes the entries, since the replicas of two releases must give equal reports.

**Test.** `many_and_large_scans_of_a_long_id_come_in_order_and_their_entries_go_with_them` in `crates/cli/tests/processes/parcels.rs`, which had demanded the sum and now demands each part.
