# Bug 835: a scan of a dropped table was empty and complete

Status: fixed

Found by an independent test of the fix of bug [701](701-put-into-a-dropped-table.md).

## How it showed

One machine of six was paused while a table was dropped, made again and filled. A client that had the old table sent its scan to that machine. When that woke, the scan ended with no record and no error, ten times in ten. A lookup was refused with `NoSuchTable`.

## Cause

The machine passed the scan by its old roster. The leader refused only writes and lookups by its log, since it could not tell a client's scan from a backup's. A follower that served a read refused nothing.

## Fix

The machine marks each read that names a table (`Seen::needs_table`), and the mark travels with its search. A leader refuses such a read if its log has dropped the table, and a follower leaves it to the leader. It needs format 11.

## Cost

A read of a table that is passed on to another machine takes a few more bytes.

## Test

`a_machine_that_has_not_heard_of_a_drop_does_not_find_the_table_empty`, in `crates/protocol/src/machine/races/tables.rs`.
