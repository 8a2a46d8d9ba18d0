# Bug 95: `get` said "no such record" when it could not write its output

Status: fixed

## How it showed

`rightlink get KEY > /dev/full` exited with 1 for a key that had a record. A script takes that code to mean that there is none (D16).

## Cause

Every command exited with 1 if it could not write to stdout. For `check` and `backup --verify`, that code says that the tree or the backup is unsound.

## Fix

Such a failure exits with 4, since the command may have done its work. A reader that closes its pipe early is still no error.

## Test

`output_that_cannot_be_written_is_no_negative_answer` in `cli/tests/processes/commands.rs`. Without the fix, `get` exits with 1.

## Cost

None.
