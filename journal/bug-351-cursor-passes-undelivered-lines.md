# Bug 351: `changes` saved its cursor before its lines were safe

Status: fixed

## How it showed

An independent trial interrupted `changes --follow | loader` when the loader had 100 of 500 lines, and the next run printed none of the rest. A test of leads cut the power of a reader that appended to a file, with the same result.

## Cause

A line counted as delivered once `write` had returned. The cursor was synced, and the lines were neither synced nor known to have left the pipe.

## Fix

Each cursor is saved together with the number of bytes that it covers (`changes/saver.rs`). Before it is saved, a regular file is synced, and a pipe must have given up that many bytes, by `FIONREAD`. If the reader leaves first, the cursor is not saved.

Waiting for an empty pipe was rejected, since the pipe of a slow reader is never empty, and its cursor would never move.

The command now exits only once its pipe has been read or closed, and syncs its output file once a second. Bytes that a reader has taken and not applied cannot be seen from here, and a socket or a terminal counts as the reader's own buffer. The guide says so.

## Test

`interrupted_readers::lines_that_were_left_in_a_pipe_are_printed_again` and `lines_in_a_file_are_synced_before_the_cursor_passes_them`.
