# Bug 829: `bench` wrote among the real records of a table of bytes

Status: fixed

## How it showed

An independent test of the fix of bug 785 found it. `bench --table` added its invented scans to a table of bytes that was in use, and exited with 0.

## Cause

It read only the keys of its depots. Such a table has no depots, and keys of text lie beyond them all.

## Fix

In a table of bytes it reads every key.

## Cost

None.

## Test

`bench_takes_any_record_of_a_table_of_bytes_for_a_real_one`, in `crates/cli/tests/processes/commands.rs`.
