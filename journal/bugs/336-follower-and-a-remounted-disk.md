# Bug 336: a follower wrote into a bare mount point

Status: fixed

## How it showed

An independent test of backups unmounted a follower's disk for twelve seconds. The follower said nothing, and afterwards no point could be restored.

## Cause

It wrote by path, and never looked whether its backup was still there. A reader also refused every point if any link was missing.

## Fix

A directory is held by its handle, and is not used once its path names another. In any store, a writer reads the previous link before and after it commits. A follower waits while its backup is away, and ends if another has taken its place. The points before a missing link can be restored, and the error names the last.

## Test

`backup_claims::a_follower_writes_only_into_its_own_backup` and `the_points_before_a_lost_link_can_be_restored`. Both fail with `ddb46317`.

## Cost

A link takes a few more small reads.
