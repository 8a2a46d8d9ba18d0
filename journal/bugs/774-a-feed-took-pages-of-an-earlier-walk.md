# Bug 774: a feed took pages that had been fetched for an earlier walk

Status: fixed

## How it showed

An independent test of the clients found it. During a drain, a resumed follower printed hundreds of overwritten values and deleted records again.

## Cause

Pages that were read ahead belonged to a range of keys, and not to a walk. A walk that was released, failed, or passed a late group left some behind, and any later walk over those keys took them.

## Fix

Each span knows the walk that it continues, and loses that when its keys have been read. Only such a span takes a page, so no page is older than what the reader has. The pages of a walk that the watch takes over are dropped.
Dropping the pages wherever a walk ends was the first idea. A walk ends in four ways, and an answer can arrive after each.

## Cost

A later walk fetches its own pages.

## Test

`a_walk_takes_no_page_that_was_fetched_for_an_earlier_one`, in `crates/core/src/client/feed/tests.rs`.
