# Bug 441: a follower was silent when its manifest was gone

Status: fixed

## How it showed

An independent test of backups removed the full copy's files, as a lifecycle rule would. The follower ran on and said nothing, although no point could be restored.

## Cause

Its check of the files took a missing manifest for a share that was yet to be made.

## Fix

Only another computer's share can be that. A command always checks its own, also while it waits for the others.

## Test

`backup_overlaps::a_follower_says_that_the_manifest_is_gone`.

## Cost

None.
