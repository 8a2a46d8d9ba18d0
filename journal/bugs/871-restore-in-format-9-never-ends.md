# Bug 871: a restore into a cluster of format 9 never ends if commits take over 100 ms

Status: fixed

## How it showed

An independent review of the changes for speed found it, before any release had it. Three nodes were still in format 9, and each sync took 120 ms. A put took a quarter of a second, but `restore` said for a whole minute that the key's group could not be reached, and stored nothing. With quick syncs it ended at once, and so did the program from before the change with syncs of 200 ms.

## Cause

A restore first has each group raise its revisions. In format 9 the leader takes the counter to the time of day, and answers once the counter is within one least step of that. The step was shortened from a second to 100 ms, to spare a restore into a new cluster a wait for the base of revisions. But the counters shared that constant. So by the time that a slow commit had ended, the counter was a step behind again, and the leader proposed another.

## Fix

A counter of format 9 has a step of its own, which is a second again. The base keeps the short one, since its request is answered when it is committed.

## Cost

A restore into a cluster of format 9 may wait up to a second longer, as it did in the last release.

## Test

`a_restore_in_format_9_is_answered_after_one_slow_commit` in `crates/protocol/src/machine/races/recovery.rs`.
