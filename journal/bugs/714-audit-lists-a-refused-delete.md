# Bug 714: the audit trail listed a delete in another table that no role had allowed

Status: fixed

Found by an independent test of access control.

## How it showed

A role that could erase only `scratch` named that table and sent the keys of `payroll`. Nothing was deleted, but the trail listed a range delete in `payroll` under its name.

## Cause

The role goes by the table's name, and the keys were held to that table only after the act had been recorded.

## Fix

`act_of` confines the request first. The entry of a range with no end now ends with its table.

## Cost

None.

## Test

`a_range_delete_of_another_table_than_the_one_named_is_not_in_the_trail`, in `crates/protocol/src/machine/races/tables.rs`.
