# Bug 99: `local` could take a dying node for ended

Status: fixed

## How it showed

`vouch_and_hold_do_not_take_one_machine_for_another` failed once in CI. It kills a node and then binds that node's port, which was still in use.

## Cause

`local` knows a node by the directory in its command line, and waits for one that is dying. Reading a command line takes several reads, and ends early if the process loses its memory between two of them.
The part that had been read did not name the directory, so the process passed for a stranger, and `kill` returned before the kernel had closed its sockets.
We showed that this race exists. That it caused the one failure is our inference, since the failure left no other trace.

## Fix

A command line counts only if the process still has one afterwards.

## Test

`the_command_line_of_a_dying_node_is_whole_or_empty`, in `crates/local/src/process.rs`. Without the fix it read a part within five kills, in each of three runs. With the fix it read none in 9,000 kills.
An independent reader ran that test, and found no fault by reading: a process that has lost its memory never has a command line again, so a second read that is not empty shows that the first was whole.
Every port of three real nodes was free after each of 60 runs of `local down`, half of which came just after a kill.

## Cost

One more read of a small file each time `local` looks for a node.
