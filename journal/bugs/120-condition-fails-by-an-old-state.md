# Bug 120: a condition could fail by a state that a follower had left behind

Status: fixed.

## How it showed

An independent reading found it. `ConditionalWrites::poll` said that its leader must have applied all that it has committed, and nothing checked that.

## Cause

A leader applies commands before its own disk has them, but not a change of membership. With a slow disk it therefore stops applying at such a change, and goes on committing. A follower then serves the later writes.
A client that read a revision there, and named it in a condition, was told that the key had no such record. No condition held wrongly, since one that holds waits for every unapplied write of its key.

## Fix

A condition that fails also waits while the leader has committed more than it has applied. Waiting for every unapplied write of the key would be right too, but the losers on a contended key might then wait until they time out. We did not build that.

## Test

`a_condition_does_not_fail_by_a_state_that_a_follower_has_left_behind` got `Kept` without the fix.

## What else the reading covered

It looked for a lost write or a wrong answer in four areas, and found no other. These suspicions were dismissed by reading alone.

| Area | Suspicion | Why it is unfounded |
|---|---|---|
| Copying a group | A source that lags calls a node unchanged, after a newer one was staged | The next pass begins at the oldest state that this one saw |
| | A staged node or gap of an early pass outlives its span | The last snapshot stages every gap, and a node that it calls unchanged overlapped nothing in any later state |
| | A restart finds staged rows whose base was never saved | Rows are saved alone only after a checkpoint that follows the copy's beginning |
| | A read, a `check` or a recovery sees a half-installed replica | A follower passes its reads on, `check` copies its nodes at once or is refused, and halting ends the install |
| Revisions | A record of format 7 changes and keeps revision 1 | A group shows revisions only in format 8, and a handoff carries the format |
| | A retry is judged by the record that its first attempt wrote | The session keeps each ending, through handoffs too |
| Late commands | A `set` that seems to change nothing skips the log, or a held write outlasts its deadline | Every `set` is proposed, and both kinds of held write check the deadline again |
| Expired puts | A retry is refused while its first attempt is in the log | The leader looks through its proposals and its waiting conditions |
| Sessions | A retry by another way, or across the upgrade, is applied again | Every write of format 8 is judged by the parts of both scopes |
