# Bug 776: a key of bytes had two forms in JSON

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. The feed put `O'Brien` and deleted `O\x27Brien`, so its reader kept the record. `atomic` read `17/build\x64`, as `scan --json` had printed it, as `17/buildd`, and deleted that.

## Cause

Records used plain text, while deletes, ranges and `atomic` used the command line's escapes.

## Fix

In JSON a key of bytes is plain text everywhere, with `key_hex` where that cannot be exact. `atomic` takes `key_hex` too, reads its input with `import`'s decoder, takes an array of steps, and no longer takes an array for one step.
Python printed a key of bytes that happens to spell a scan as DEPOT/TIME/PARCEL, which the command takes literally in such a table. Those keys now print with escapes that every table reads alike.

## Cost

Input for `atomic` that used `\xNN` in a table of bytes must use `key_hex` or `--hex`.

## Test

`a_key_of_bytes_has_one_form_in_all_json` in `crates/cli/tests/processes/read_back.rs`, and `test_the_command_reads_back_a_key_of_bytes_that_spells_a_scan` in `clients/python/tests/test_callers_code.py`.
