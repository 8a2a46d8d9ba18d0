# Bug 775: `import` guessed at separators and headers in a table of bytes

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. `probe-1;3,5` became the key `probe-1;3`. A title was stored as a record, and the header `value,key` below it was ignored, which swapped every key and value. The exit code was 0.

## Cause

The first line that was not blank decided everything, and a comma anywhere in it was the separator. Any two cells are a record there, so nothing looked wrong.

## Fix

`csv_head.rs` looks for the header in the first 100 lines. Lines of one cell before it are a title, and are counted. It refuses, with the cause and the remedy, a line of two cells before a header, a file without a header that two separators fit, a first line that has the word `value`, a later row that could be a header, and a key that a spreadsheet has rounded. A line such as `sep=;` names the separator.
A header with other names, such as `Name,Code`, cannot be told from a record. The command now says that it found no header. Requiring one would have broken `echo a,b | rightlink import`.
An export of a table no longer goes into the default one for want of `--table`. A header of another kind of table is refused, and so is JSON without `depot` if the cluster has tables, unless `--table default` is given.

## Cost

Some files without a header that were read rightly by luck now need one.

## Test

`a_saved_file_of_bytes_gives_the_records_of_a_clean_one` and `an_ambiguous_file_of_bytes_is_refused_with_the_cause` in `crates/cli/src/commands/import/tests.rs`, and `an_export_of_a_table_goes_into_the_default_one_only_if_that_is_named` in `crates/cli/tests/processes/read_back.rs`.
