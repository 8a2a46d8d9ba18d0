# Bug 705: a feed or a count by depot in a table of bytes was empty, and said that it was complete

Status: fixed

Found by a new user's trial.

## How it showed

`loads.changes(depots=[17])` gave none of 100 records whose keys began with `17/`, and held nothing back. gRPC's `Changes` and `Count` did the same.

## Cause

A depot became four bytes at the start of a key, whatever the table's kind. Only the command checked that kind.

## Fix

`Client::check_selection` refuses a depot or a time in a table of bytes. Counts and exports call it themselves, and a count by depot or hour is refused too. Python's feed and gRPC call it before they turn depots into ranges.

## Cost

A program that counted such a table by depot, and got everything under `None`, is now refused.

## Test

`a_table_of_bytes_refuses_a_selection_by_depot_or_time`, in `crates/cli/tests/processes/tables.rs`.
