# Bug 724: a repeated delete hid the first from a point

Status: fixed

## How it showed

An independent test of backups deleted expired scans, and again while an increment was being read. The point restored them.

## Cause

A note of a delete has only its latest revision, and a page at a snapshot left out the notes from after that. Only a note makes a backup drop what has expired.

## Fix

Such a page names a later delete too, where the group has lost records by itself and the page replaces the range. It has all the snapshot's records there, so only expired ones are affected. Keeping a second revision in each note would have changed the layout of checkpoints and handoffs.

## Cost

An expired record that is first deleted while an increment is being read may be gone from that point already. The delete is still before the point's second time.

## Test

`backup_holds::a_delete_that_is_repeated_after_a_snapshot_does_not_hide_the_first`.
