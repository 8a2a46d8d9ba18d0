# Bug 770: `atomic` and `rewind` neither waited out a killed command nor left a note

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. A command was killed while the network delayed its write. If it or the next command was `atomic` or `rewind`, the next exited with 0 at once, and the old write then replaced its record.

## Cause

A list kept by hand said which commands write. These two and `bench` were never added.

## Fix

Every command notes its writes at the place where they leave the client, and waits there if it has not waited yet. So none can be left out. The list now only moves the wait to the start, before a command reads what it will change, and outside its write's timeout.
`bench` drives routers of its own, and announces their writes in the same way. It does not wait when it is interrupted, so it leaves its note then too.

## Cost

A command after an interrupted `bench` waits for up to one timeout.

## Test

`atomic_and_rewind_wait_out_a_killed_command_and_are_waited_out`, in `crates/cli/tests/processes/late_commands.rs`. No test covers the note of `bench`.
