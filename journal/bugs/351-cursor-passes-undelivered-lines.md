# Bug 351: `changes` saved its cursor before its lines were safe

Status: fixed

## How it showed

An independent trial interrupted `changes --follow | loader` when the loader had 100 of 500 lines, and the next run printed none of the rest. A test of leads cut the power of a reader that appended to a file, with the same result.

## Cause

A line counted as delivered once `write` had returned. The cursor was synced, and the lines were neither synced nor known to have left the pipe.

## Fix

Each cursor is saved together with the number of bytes that it covers (`changes/saver.rs`). Before it is saved, a regular file is synced, and a pipe must have given up that many bytes, by `FIONREAD`. If the reader leaves first, the cursor is not saved.

Waiting for an empty pipe was rejected, since the pipe of a slow reader is never empty, and its cursor would never move.

The command now exits only once its pipe has been read or closed, and syncs its output file once a second.

## What can be promised

The list of promises said that an interrupted run skips nothing, and the guide excepted sockets, terminals and lines that a reader has read and not applied.

A socket can be watched like a pipe, by `TIOCOUTQ`, and now is. That matters because Node.js gives its children sockets in place of pipes. A socket forgets its queue when its reader leaves, so a count is believed only if the reader is still there afterwards. For TCP it says only that the other computer has the bytes.

The rest is beyond the command. Take a reader that reads a line, applies it and dies, and one that reads it and dies first. The pipe looks the same in both, and the command may have exited before either death. To repeat the line in the second case it must repeat it in the first, and then no cursor could ever pass it. Only the reader can say what it has applied, which is what the clients' cursors are for. A terminal does not tell its writer what has been read. So the promise now says where a line counts as delivered.

## Test

`interrupted_readers::lines_that_were_left_in_a_pipe_are_printed_again`, its twin for a socket, and `lines_in_a_file_are_synced_before_the_cursor_passes_them`.
