# Bug 817: a follower stood still in silence

Status: fixed

## How it showed

A trial ran `backup --follow` against a faulty bucket. It made no link, and printed only "Copying...".

## Cause

A request to a store is repeated for a minute before it fails, and a file system may hang for good.

## Fix

A thread of its own says after 15 s without progress, and then every minute, what the follower is waiting for (`vigil.rs`).

## Cost

None.

## Test

`backup_s3::a_follower_says_which_request_it_is_waiting_for`.
