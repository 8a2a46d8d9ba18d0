# Bug 350: after an interrupted first read, the feed missed deletes

Status: fixed

## How it showed

Independent tests of field use and of the clients stopped a first read after it had printed some records, deleted those records, and went on from the stored cursor. No later run reported the deletes.

## Cause

A group reports no delete to a reader whose cursor has seen nothing of a range. But a reader stores its cursor after it has applied a page, so it may hold records of which its cursor knows nothing.

## Fix

A feed that begins from a cursor marks as replaced whatever that cursor has not seen (`Cursor::replace_unseen`). The command, Rust, gRPC and Python all read through this one `Feed`. No format changes, so it works with stored cursors and before `finalize`. The cost is one more `replace` for each page of a resumed first read.

Raising such a piece to revision 1, as `Cursor::found` does, was rejected: the group would then skip the records that format 7 wrote, which have revision 0.

A copy that has already missed a delete is not mended by this, so the changelog tells its reader to begin again.

## Test

`interrupted_readers::a_reader_that_applied_more_than_its_cursor_says_is_told_of_deletes`.
