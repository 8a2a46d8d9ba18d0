# Bug 33: an interrupted Python scan ended early, with no error

Status: fixed

## How it showed

An outside review raised an exception from a signal's handler while a scan waited for a page, and then iterated the scan again. It gave 392 of 400 records and ended as if it were complete.

## Cause

The scan kept its gRPC stream after any exception but gRPC's own. That stream had lost a message, and the scan took the end of the stream for the end of the range.
It also changed its place in several steps, so an exception between two of them skipped or repeated rows.

## Fix

A scan ends only on a page without a cursor, at its limit, or when a new call finds the rest of the range empty. When a stream ends, the scan asks again from its last cursor.
A stream is kept only once its page has been taken, and the scan's place is one value that a single assignment replaces (`clients/python/src/rightlink/_scan.py`).

## Test

In `clients/python/tests/test_interruptions.py`, `test_a_scan_is_complete_only_when_its_pages_say_so` loses a page, and `test_a_scan_keeps_its_place_wherever_it_is_interrupted`
raises at each call that a scan makes, in turn. Without the fix both miss rows.

## Cost

A scan whose last page has a cursor, with no rows beyond it, makes one more call.

## Second reading

An independent reader raised exceptions from a timer's signal during 40 scans of a real cluster, forwards and backwards, with and without a limit. None skipped or repeated a row.
In two other runs, in which the exception could also strike while a lock was being taken or released, the scans stopped making progress. A dump of one showed gRPC's own thread waiting for a lock. That was [bug 78](78-python-hangs-after-an-interruption.md).
