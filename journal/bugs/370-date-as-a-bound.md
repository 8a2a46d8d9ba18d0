# Bug 370: a date as a bound took every later depot

Status: fixed

## How it showed

An independent trial ran `delete --from 17 --to 2027-01-02 --yes`, which erased all later depots and days.

## Cause

A bound without a slash was plain text, which sorts after the keys of all ordinary depots.

## Fix

`ScanKey::parse_bound`, which every command and the console use, refuses a bound that reads as a date, a time or a list of depots. That includes `20270102`, which was a depot, and `2027/01/02`, which was a whole key. Such keys and bounds are printed in a form that is not refused, so whatever one command prints can still be given to another.

## Test

`keys::a_bound_that_reads_as_a_date_or_as_depots_erases_nothing`.
