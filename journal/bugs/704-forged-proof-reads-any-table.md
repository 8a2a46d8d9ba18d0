# Bug 704: an edited `proof` read any record of any table

Status: fixed

Found by an independent test of access control.

## How it showed

A caller with the role `where` added one position to a page's `proof`, and was given a record of another table that had no entry.

## Cause

A position is any twelve bytes. The lookup put the parcel behind them and read that key, with no scope and no role.

## Fix

`Lookup::add_candidate` drops a position unless its key is a scan's of the default table. Every position passes there, whether it comes from a proof, a round or an entry. Signing the proof would have left the other two ways open.

## Cost

None.

## Test

`a_forged_proof_reads_nothing_but_scans`, in `crates/protocol/src/machine/races/tables.rs`, tries a table's key and a key of text.
