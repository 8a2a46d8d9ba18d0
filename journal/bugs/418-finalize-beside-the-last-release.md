# Bug 418: `finalize` split a cluster that still had machines of `ddb46317`

Status: fixed

## How it showed

The first rolling upgrade from `ddb46317` to format 9 ran `upgrade finalize` in a mixed cluster. The new machines were sealed, the command exited with 4, and the two halves refused each other. No release had the bug.

## Cause

A machine counted as too old only if it could not answer the survey. That holds for `53923e61`, but `ddb46317` answers. We had wrongly guessed that a new format needed only a new constant.

## Fix

A machine that does not read the newest format is an obstacle, whether or not it answers.

## Test

A rolling upgrade from `ddb46317` failed without the fix, and passed with it. `tools/release/rolling-upgrade` expects the refusal.
