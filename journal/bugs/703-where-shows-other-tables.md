# Bug 703: `where` showed the records of other tables

Status: fixed

Found by an independent test of access control.

## How it showed

With the index on, `where KEY` printed the record that any other table had under KEY, even to the role `where`. Every put into a table left an entry in the index, which neither a drop nor a purge removed.

## Cause

A table's prefix has twelve bytes, as a depot and a time do, and `KeyKind::of` took any long key that was not text for a scan's. The checker of histories made the same mistake.

## Fix

`KeyKind` has the kinds `Table`, `IndexEntry` and `Unassigned`, and `parcel_of` goes through it. A lookup drops every position that is not a scan's, so the entries that clusters already have are never shown. When a cluster that has had a table leaves format 10, its index is emptied and built again, which removes them.

One pass of the sweep over the index would have avoided that build. But it would need a mark in each group's ledger that travels with handoffs, for an event that happens once.

## Cost

After `upgrade finalize`, such a cluster's lookups are partial until the build has ended.

## Test

The script `index-leaves-tables-alone` fails with the planted bug `TableKeysAreIndexed`. `entries_for_the_records_of_tables_are_never_shown_and_go_with_the_upgrade`, in `crates/sim/tests/sim/whole_index.rs`, fails without the filter, and without the new build.

From format 11 on, `check` reports an entry that points outside the default table, and so every script, seed and run of torture does. The simulator also fails on any answer with a record outside its caller's table.
