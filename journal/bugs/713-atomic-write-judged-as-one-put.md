# Bug 713: an atomic write was judged as if it were one put

Status: fixed

Found by an independent test of leads from earlier reviews.

## How it showed

An atomic write was confirmed although one of its keys was in a leaf that no replica could read. On full disks, one that only deleted was refused.

## Cause

The gates asked a write for its key and its value. Those of an atomic write are its first key and its packed steps.

## Fix

`Write::find_put` goes through every key that a write may give a record. The gates for room, for damaged leaves and for the keys of a timed table ask that. A follower counts an atomic write of deletes as tombstones.

## Cost

On full disks, an atomic write with over 32 KiB of deletes is still refused, since a full group may have no more than that under way.

## Test

`an_atomic_write_is_refused_if_any_of_its_puts_is_for_a_leaf_that_nobody_can_read`, in `crates/protocol/src/machine/races/tables.rs`, and the script `atomic-deletes-on-full-disks`.
