# Bug 830: bounds in a table of bytes still had escapes in JSON

Status: fixed

## How it showed

An independent test of the fix of bug 776 found it. `snapshot --json` gave `O\x27B` for the key that `scan` and `changes` give as `O'B`.

## Cause

`snapshot`, `snapshot list`, `audit` and `locate` put the command line's form into their JSON.

## Fix

They give plain text, with the bytes beside it in `from_hex` and `to_hex`, or in `low_hex` and `high_hex`.

## Cost

A program that unescaped those fields, or passed them to `--from`, must now use the hexadecimal ones with `--hex`.

## Test

`a_bound_of_bytes_has_that_form_too`, in `crates/cli/tests/processes/read_back.rs`.
