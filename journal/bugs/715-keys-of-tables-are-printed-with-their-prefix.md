# Bug 715: a table's keys were printed with their internal prefix

Status: fixed

Found by independent tests of access control and of upgrades, and a new user's trial.

## How it showed

`delete --from 17 --to 18 --table temps` was listed by `audit` as `\xff\xff\xff\xff\xff\xff\xff\xff\x82…`, and after a drop nothing said which table that was. Lists of snapshots and of keys in doubt had such keys too. The console showed every table as the depot 4294967295, and the metrics showed a short key of text as a depot.

## Cause

These printed keys of the tree as the default table's.

## Fix

`TableNames` prints a range as ``17..18 of the table `temps` ``, and adds `table` to its JSON. The trail, snapshots, `check`, `remains`, the console and the anomalies of `status` use it. The trail has the names of dropped tables from its own entries for their drops, so older entries are named too, and no format changes. A table whose name is not known is shown as `#` and its number. Keys in doubt name their table. Requests for text, for a table or for a range with no start count for no depot.

`snapshot --table default` covered every table, and now covers that one.

## Cost

A program that reads `from` and `to` of `audit --json` or `snapshot list --json` must also read `table`.

## Test

`the_audit_trail_names_the_table_of_a_range_delete_after_it_has_been_dropped` and `a_list_of_snapshots_names_their_tables`, in `crates/cli/tests/processes/tables.rs`. `only_requests_for_scans_count_for_a_depot`, in `crates/core/src/admin/traffic.rs`.
