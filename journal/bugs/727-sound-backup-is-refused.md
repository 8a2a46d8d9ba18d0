# Bug 727: `restore` refused a backup that `--verify` had called sound

Status: fixed

## How it showed

An independent test of backups stopped the cluster as a full copy ended, and in another run killed one share before its closing increment.

## Cause

The full copy dropped the failure to read its roster, and stored the tables from before it began. `--verify` had checks of its own, which asked whether any share had a link.

## Fix

The copy waits for the roster, and stays unfinished without it. `--verify` and `restore` share their checks (`archive/faults.rs`). The cluster is not told of a backup while a share lacks its last step.

## Cost

`--verify` now exits with 1 whenever the latest point may have a part of an atomic write, as it may while a range is down.

## Test

`backup_tables::a_full_copy_is_not_finished_until_it_has_read_its_tables` and `a_backup_is_neither_sound_nor_reported_while_one_share_lacks_its_last_step`.
