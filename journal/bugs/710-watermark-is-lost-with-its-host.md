# Bug 710: a restart of the roster's leader made every stale `where` partial while a range was down

Status: fixed

Found by an independent test of the clients.

## How it showed

An unrelated range had been down for seconds when the leader of the roster's group was restarted. `where --max-staleness 1h` then exited with 3.

## Cause

The watermark was only in the memory of that host, and of machines that had asked it. No round can give a new one while a group is down.

## Fix

The members of the roster's group ask each other for theirs every five seconds, and four times a second while they have none. An answer is an age, which counts from the question. It is used once a later round has ended, so that it has terms (bug [707](707-stale-where-hides-a-rollback.md)). It needs format 11.

A watermark is a reading of one process's clock, and so is not saved. If all the members restart at once while a range is down, stale lookups are partial until it is back.

## Cost

Up to twenty small messages in five seconds, which do not end a cluster's quiescence.

## Test

The script `index-watermark-outlasts-its-host`.
