# Bug 69: over a slow link a page never arrived

Status: partly fixed

## How it showed

An outside review scanned 300 records of 1 KB over a link of 400 kbit/s, with a timeout of 30 s. The link carried 1.4 MB, and the scan returned no row.

## Cause

Only a whole response counted as a sign of life, so the client closed the connection after two to four seconds, and asked for the same page again. Had it kept the connection, it would still have
repeated the request every 1.5 s, and filled the link with copies. A proxy, which gives a request two seconds, could never have passed such a page on.

## Fix

The Rust client and the proxy tell their router of bytes that complete no response (`client/connections/transfer.rs`). Such bytes end a silence. While one response has been arriving for over 120 ms,
no request on that connection is overdue, and later scans ask for pages that the link carries in half a second. Each full page that comes quickly doubles that size again.

## Test

`client/tests/slow_link.rs` in the protocol crate, and `a_response_that_takes_seconds_to_arrive_is_waited_for` in the client crate. If the router ignores those bytes, all three fail, since the response never arrives.

## Cost

A machine that sends slowly but steadily keeps its requests until their deadlines, where the client used to turn to another. A client's first page is still of full size, so it can outlast a short timeout once.
The client cannot see how a *request* is getting on, so a single put must still cross the link in about two seconds. For the largest value that takes some 250 kbit/s.

## Second reading

An independent reader found no way for a smaller page to skip or repeat a row, or to make no progress: the machine sets the cursor, and takes a row before it looks at the size. That was by reading.

**Still open:** the slow upload. A put of 60 KB never succeeded over 100 kbit/s in 15 s, while ten puts of 6 KB took 5 s (`tests/known-issues/69-slow-link-never-takes-a-large-put.py`).
The machine would have to report that part of a request has arrived. We have not tried that.
