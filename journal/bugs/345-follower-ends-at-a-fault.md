# Bug 345: `--follow` ended at any fault of its bucket

Status: fixed

## How it showed

Three independent tests ended a follower: by one reset connection, by one 409, by a short outage, and by another `--incremental`.

## Cause

Every error of the store was fatal. The library also sends a conditional write only once, calls a 409 "already exists", and used up its 20 retries in seconds.

## Fix

A conditional write is repeated, and only time limits other retries. Once a follower has found or begun its backup, it waits out every failure, and opens the chain again. An increment that keeps losing to other writers ends when they have made a whole pass that began after it did.

## Test

`backup_overlaps::a_follower_outlasts_outages_of_the_bucket_and_another_writer` and `a_link_is_sent_again_after_a_reset_or_a_conflict`. Both fail with `ddb46317`.

## Cost

A follower whose bucket refuses it for good says so and keeps trying, so only the alert on the backup's age tells a monitor.
