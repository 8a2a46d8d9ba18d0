# Bug 343: `--partial` left out live ranges

Status: fixed

## How it showed

An independent test of backups cut the backup's computer off from one sound machine while a range was down. Up to 11 depots that `scan` could read were left out.

## Cause

A gap reached to the next keys whose leader had answered directly.

## Fix

Any replica now lists its group's keys, and a group without a visible leader is tried through other machines. A gap ends with the refused group's own keys. If a group serves and none of its replicas answers, a gap of unknown length ends where the refusal says.

## Test

`tests/known-issues/fixed/343-partial-backup-beside-an-unreachable-leader.py`. It fails with `ddb46317`. No test has a serving group with no replica in reach.

## Cost

Each run of keys of a dead group is asked for once.
