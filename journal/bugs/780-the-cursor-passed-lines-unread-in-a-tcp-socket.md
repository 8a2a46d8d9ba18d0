# Bug 780: the cursor passed lines that a local reader over TCP had not read

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. The reader died having read nothing, and the next run gave 0 of 400 records.

## Cause

For TCP, the sender's queue holds only what has not been acknowledged, and the kernel acknowledges at once.

## Fix

If the other end is on this computer, its receive queue counts too. That is read from `/proc/net/tcp`, which needs no kernel module, as `sock_diag` does. A reader in another network namespace counts as another computer.

## Cost

Each save of the cursor reads that list, and takes 5 ms longer with any socket.

## Test

`the_cursor_passes_no_line_that_a_local_reader_over_tcp_has_not_read`, in `crates/cli/tests/processes/changes_output.rs`.
