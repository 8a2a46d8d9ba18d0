# Bug 827: the next command did not wait for one that was interrupted

Status: fixed

## How it showed

An independent test of the fixes of bugs 770 and 771 found it. A `put` whose write the network held was sent SIGTERM, and the next `put` began at once, as after `kill` in a script. That was confirmed, and then the old write replaced it. With SIGKILL all was well.

## Cause

An interrupted command waits out its own write, which protects only a caller who waits for it to exit. Meanwhile it answered at its note, so the next command took it for one that was running beside it.

## Fix

A command that has begun to end gives no answer, so the next waits until it has exited or its writes have lapsed. The signal's handler sets that flag, and a signal that is still pending counts too, so no thread has to win a race.

Reading the code showed two smaller faults. A note that was renamed while the next command looked at it counted as withdrawn, so its name now keeps its end, by which it is found again. And a folder of notes on a read-only file system made every write be refused, where such a place with no folder was passed over. Now both are.

## Cost

A command reads `/proc/self/status` whenever another asks whether it runs.

## Test

`a_command_waits_for_one_that_is_still_waiting_out_an_interrupted_write`, in `crates/cli/tests/processes/late_commands.rs`. The renamed note is in the tests of `crates/cli/src/killed.rs`.
