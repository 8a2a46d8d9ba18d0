# Bug 778: an exported key lost its leading U+FEFF

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. Such a key came back from `scan --csv` without that character, and replaced the record of the other key.

## Cause

`import` strips a byte order mark from each row, since joined files have several. In a table of bytes the key is the first cell.

## Fix

The export gives such a key in hexadecimal.

## Cost

None. An export of an earlier release still has the fault.

## Test

`whatever_scan_prints_of_a_table_is_read_back_exactly`, in `crates/cli/src/commands/import/tests.rs`.
