# Bug 65: memory passed its bound

Status: partly fixed

## How it showed

An outside review read 600 MB of records while their values were short, and then overwrote them with long ones. The idle node held over 830 MiB, where 288 were allowed.

## Cause

The cache counted a leaf once, at the size that it had when it came in.

## Fix

A leaf remembers how much of it was counted. When it is saved or read, and has grown by an eighth, the cache counts the difference.

Page repair on a slow disk, a swamped disk and a start on a long log can still pass the bound. They were not tried, and are in the README's known issues.

## Test

`the_cache_counts_what_a_leaf_has_grown_by_since_it_was_admitted`, in `protocol/src/state/leaf.rs`. Without the fix the count stayed at the first size.

## Cost

A leaf that has grown has several entries in the cache's queue, and so may be evicted early.

## Second reading

An independent reader read the change to the cache, and ran nothing against it. Where a leaf has several entries, the count can be too high but not too low.
