# Bug 363: an export with one more column was imported with its values emptied

Status: fixed

## How it showed

An independent test of field use added a row number to the output of `scan --csv`, and followed the advice to give `--extra-fields drop`. Each value that had been in `value_hex` was overwritten with an empty one.

## Cause

`key_hex` and `value_hex` were understood only under the exact header that `scan` writes. Under any other they were extra fields, and so were dropped.

## Fix

They have their meaning under every header, and the special case is gone. A later line counts as a repeat of the header only if all its columns have the same roles, since an export that was appended to another file lost its values in the same way.

A spreadsheet that drops the leading zeros of an id, or rewrites a value as a number, still cannot be noticed from the file. That needs an export that keeps its text as text, which is bug 387.

## Test

`an_export_comes_back_exactly_after_its_columns_were_edited`, over 200 seeds, and `the_header_of_an_export_does_not_pass_for_a_repeat_of_another`.
