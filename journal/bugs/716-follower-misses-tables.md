# Bug 716: a follower took its tables from a machine that was cut off

Status: fixed

## How it showed

An independent test of backups cut off the machine that was nearest to `backup --follow`, and then made and filled tables. `--verify` called the backup sound. `restore` refused it, or exited with 0 without those tables.

## Cause

Each link took the first roster to arrive that was no older than the last one. A machine that is cut off meets that test for ever. The revoked names came from the same roster.

## Fix

The roster is read through its group, and no link or full copy is stored with a record of a table that its catalogue is too old for. `--verify` and `restore` look for such records in the backups of earlier releases. [The design](../tables-of-a-point.md) has the alternatives.

## Cost

Each pass makes one linearizable read of the roster. Before format 11, or while the roster's group is down, it waits up to a quarter of the timeout for a frozen member.

## Test

`fixed/716-follower-beside-a-cut-off-machine.py`, and `backup_tables::the_faulty_backups_of_earlier_releases_are_found_and_give_back_their_records`.
