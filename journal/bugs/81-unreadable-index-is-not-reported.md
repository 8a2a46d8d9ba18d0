# Bug 81: `status` says that all is well of a node whose index is unreadable

Status: fixed

## How it showed

An outside review suspected it. With every read of both copies of one node's index failing, that node logged `index_unreadable`, and `status` said "All is well".
And a start failed if it could not read `identity`, although the mirror was sound.

## Cause

The event was only logged. The identity's mirror was used only if the first file was missing or damaged.

## Fix

The disk remembers each block of the index that neither copy supplied, to the scrub or to a merge, and tries again after every commit. Until that works, `status` reports a problem and advises a drain.
The node does not write the index afresh: that would take a checkpoint of every row at once, onto a device that has just failed in two places.

A start that cannot read `identity` uses the mirror. If that is not sound either, the start fails as before, since the error may pass.

## Test

`damaged_files::status_reports_an_index_that_is_unreadable_in_both_copies`, on real processes, and `recovery::an_index_that_neither_copy_can_supply_is_reported_until_one_can`. Without the fix the first
waited in vain for the report. `startup::an_unreadable_identity_stops_a_start_only_if_its_mirror_is_lost_too` failed to start the node.

## Cost

Protocol: one more field in a machine's status.

## Second reading

An independent reader found no fault. Both tests of the index fail if the disk does not report it. By reading, an idle node reports the error and its end too, since it commits every 20 s.
