# Bug 364: `import` skipped records as a title

Status: fixed

## How it showed

An independent test of field use joined a file without a header to one with a header. If the first had values of two lines, or was in Windows-1252, 1 record of 41 was stored, and the exit code was 0.

## Cause

The search for the header passed over any line that it could not decode or split, and all lines before the header were then dropped.

## Fix

A line whose quotes do not pair up is judged without its quotes, and a line with exported bytes counts as a record. A line that cannot be decoded is never dropped, so it is reported with the advice to give `--encoding`. `import` says how many lines it skipped. The cost is that a title in another encoding now needs that flag, even if the records do not.

## Test

`rows_before_a_header_are_stored_or_refused`.
