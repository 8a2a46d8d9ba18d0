# Bug 80: a scanner was denied the cursor of its own scan

Status: fixed

## How it showed

With the role `scanner:250-70005`, a scan of those depots stopped with "may not use a range that leaves its depots" after 1,212 of 6,064 records. A range delete stopped at the same place.

## Cause

Cursors are fences, and a fence is as short as it can be. Before a depot whose number is a multiple of 256 it has fewer than four bytes. The role took such a bound to be in no depot.

## Fix

A short bound belongs to the last depot that begins before it (`depot_of_bound` in `base/depots.rs`). A range delete from there uses that depot's write ids, so that a proxy cannot reach those of other keys ([bug 31](31-write-ids-of-others.md)).
A lookup or a put of so short a key is still denied.

## Test

`a_range_may_go_on_from_a_cursor_that_is_shorter_than_a_depot` in `access/src/role.rs`, and `a_range_delete_from_a_bound_that_is_shorter_than_a_depot_uses_up_no_id_of_other_keys` in `races/at_most_once.rs`.
Without the fix the first is denied, and the second misses an acknowledged put.

## Cost

None that we know of.

## Second reading

An independent reader sent 45,408 scans and range deletes to a real node, as eight scanners and proxies, between all pairs of bounds around depots 0, 256, 512, 65,536, 2^24 and the last.
None of the 2,106 that were allowed read or removed a key outside the caller's run of depots.

A key of fewer than four bytes that sorts within that run can be read or removed by a range, though not singly. That is not new: every range that is allowed now lies within one that was allowed before.
