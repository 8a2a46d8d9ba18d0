# Bug 347: a partial share was reported as a whole backup

Status: fixed

## How it showed

An independent test of backups found the metric fresh while one share had a gap. An independent trial saw a revoked follower say that other keys were still backed up.

## Cause

The report did not look at other shares' gaps, and the follower's sentence was a constant.

## Fix

A report needs all keys. A follower says that nothing is backed up if a pass read no page or could store none.

## Test

`backup_claims::a_backup_with_a_partial_share_is_not_reported_to_the_cluster` and `a_follower_that_can_read_nothing_says_so`. Both fail with `ddb46317`.

## Cost

None.
