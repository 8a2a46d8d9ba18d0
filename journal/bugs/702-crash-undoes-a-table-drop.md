# Bug 702: a crash made machines forget a drop that they had confirmed

Status: fixed

Found by an independent test of disks.

## How it showed

All eleven nodes were killed within a second of a `table drop` and a `table create` that every machine had confirmed. The six that started first were not in the roster's group. They served the dropped table, and confirmed a put that was erased when the others returned.

## Cause

A machine logged a new roster at once only for revocations, formats and removals. Any other waited for a checkpoint, and the command took a roster in memory for a confirmation.

## Fix

A machine logs a roster that changes the tables or the parcel index. The command asks by `RosterFor`, which is answered only once that batch is synced. That request needs format 11. At first it was sent from format 10 on, and a run beside `d796e2ab` showed that no old machine then counted as having confirmed a drop. The groups' own logs have the drop too (bug [701](701-put-into-a-dropped-table.md)).

## Cost

Each such change writes the whole roster to every machine's log.

## Test

`a_machine_confirms_a_change_of_the_tables_only_once_a_restart_would_find_it`, in `crates/protocol/src/machine/races/tables.rs`.
