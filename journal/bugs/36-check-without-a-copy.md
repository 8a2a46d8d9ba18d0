# Bug 36: `check` was complete although a replica had no records

Status: fixed

## How it showed

An outside review ran `check` in the state of [bug 35](35-member-cut-off.md). It said "The tree is sound", and its JSON was `ok` and `complete`.

## Cause

Two replicas are compared only where they describe the same index of the log. One that is far behind is compared with nothing, and it still counted as read.

## Fix

`check` notes how much each group has applied when it begins. It waits up to `--settle` for every member to get there. One that does not is named as not verified, counts in
`replicas_behind`, and makes `complete` false. The goal does not move, so a follower reaches it under load too.

## Test

`a_check_is_not_complete_while_a_replica_has_none_of_the_records` in `cli/tests/processes/check_gaps.rs`. Without the fix, `complete` is true.

## Cost

With a member that is behind, `check` takes `--settle` longer, which is 5 s by default.

## Second reading

An independent reader ran `check` six times on five machines under 3,000 operations a second. It was complete each time, with no replica behind.
