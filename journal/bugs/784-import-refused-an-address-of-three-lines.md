# Bug 784: `import` refused an address of three lines

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. Valid CSV for a table of bytes was refused, with a message that blamed a quote.

## Cause

A quoted value is refused if its lines read as records, since two stray quotes may have paired up. With two columns, any line with a comma does.

## Fix

In a table of bytes such a line counts only if it is written as the row's own cells are: with no blank after the separator unless the row has one, and with a value. What is still refused is told to use JSON.

## Cost

Two stray quotes pass unnoticed if every line that they take in has a blank after its separator and their first line has none.

## Test

`a_value_of_several_lines_is_refused_only_if_those_are_written_as_records`, in `crates/cli/src/commands/import/tests.rs`.
