# Bug 701: a put was confirmed into a table that had been dropped and made again

Status: fixed

Found by an independent test of snapshots and tables.

## How it showed

Two of five machines were cut off, and were a majority of a group with keys of the table `loads`. `table drop loads` and `table create loads` exited with 0 on the other side. A later `put --table loads` reached the two, exited with 0, and was erased when the cut ended.

## Cause

A machine looked the name up in its own copy of the roster, and a leader admitted writes by its own copy. `table drop` only printed which machines had not confirmed. `table create` also took the old table of that name for the new one when it asked the machines.

## Fix

Each group logs which tables have been dropped, and its leader refuses their writes and lookups by that log. The roster keeps the name taken until every group has reported it. Until then `table drop` exits with 4, and `table create` of that name is refused. [table-drops](../table-drops.md) has the options that lost.

That needs format 11. In format 10, `table drop` exits with 4 if the machines that have not confirmed are a majority of some group, and `table create` is then refused by the command (bug [822](822-name-is-used-again-in-format-10.md)).

## Cost

While a range is down, a drop does not end and its name cannot be used. A drop takes one more entry in each group and in the roster's. Scans were at first left out of that gate (bug [835](835-dropped-table-is-found-empty.md)).

## Test

The script `tables-keep-their-names-until-every-group-knows` fails with the planted bug `NameIsFreeAtOnce`. `a_leader_that_has_not_heard_of_a_drop_finds_it_in_its_log`, in `crates/protocol/src/machine/races/tables.rs`, fails without the leader's gate. The seeds with tables fail if a put is confirmed into a table whose name has been used again.

`tables-dropped-under-a-late-put` made the table again while its group's disks hung. That is now refused, so it does so once they are back. That change of the roster made the leader look again, and hid the planted bug `PurgeLooksOnce`. So the earlier script is kept too, in format 10, as `tables-made-again-under-a-late-put`.
