# Bug 731: backups were cut inside the parcel index

Status: fixed

## How it showed

An independent test of backups made a backup in six shares, of which one had only keys of the index. Its hold stopped all expiry. A trial of the manual saw a backup fail beside a dead group that had only the index.

## Cause

The cuts came from the whole tree, and only a walk that begins before the index is led over it.

## Fix

A backup has no cuts there. A share of the index alone that an earlier release made releases its hold.

## Cost

None. The shares are more even.

## Test

`backup_tables::no_part_of_a_backup_begins_in_the_parcel_index`.
