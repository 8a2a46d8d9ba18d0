# Bug 822: before `upgrade finalize`, a dropped table's name was used again while a cut-off group served it

Status: fixed

Found by an independent test of the fix of bug [701](701-put-into-a-dropped-table.md).

## How it showed

Five machines were in format 10, and two were cut off. `table drop loads` exited with 4, and said that the name could not be used again yet. `table create loads` then exited with 0. A put that reached the two was confirmed, and was erased when the cut ended.

## Cause

Only from format 11 on does the roster hold the name. The drop also overlooked the groups on any shard but the first of a node that was down, since it compared a node's address with a shard's.

## Fix

In format 10, `table create` and `restore` first ask the machines. They refuse if those that are silent, or still list a dropped table under that name, are a majority of some group.

## Cost

The roster of format 10 has no names of dropped tables. So once such a cluster has dropped one, no table can be made while a group's majority is silent. The command of `d796e2ab` makes no such check.

## Test

`in_format_10_no_name_is_used_again_while_a_group_may_have_missed_a_drop`, in `crates/cli/tests/processes/tables.rs`.
