# Bug 70: a repair left a majority in one zone, although three zones were up

Status: tried and not fixed

## How it showed

An outside review put six machines in zones of 2, 2, 1 and 1, and killed a lone one. After the repair two groups had two members in one zone, and nothing moved them.

## Cause

The planner ranked a machine's limit on seats above its zone, and a dead zone kept its share of the seats until it was drained. That was meant to keep a stray machine from being given everything
([planner](planner.md#two-promises-that-conflict)), but it broke the documented promise.

## What was tried

In `65ddd6c` the zone came first while three zones had a usable machine. That closed this bug, and caused two worse ones:

- One machine whose zone was misspelt was given every group once a real zone was lost: 26 seats, where the others had 6 or 7. That fault had been fixed before, and the outside review's script for it failed again.
- If that machine's disk was too small, an independent reader saw a group stay at two copies, since the copy filled the disk, was dropped and began again. With the further change of `9080e2f` the groups were repaired, but the disk still filled ten times in 30 s.

Both changes were undone, with their tests, and `a_lone_machine_does_not_inherit_a_lost_zone` is back. A fix that keeps both sides would have to tell a small zone from a stray machine, or know the sizes of groups.

## Test

`tests/known-issues/70-repair-doubles-up-in-a-zone.py` is expected to fail.
