# Bug 777: `where --file` missed the parcels of a saved list

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. After a byte order mark, or with UTF-16, CR, blanks or quotes, it printed no scans and exited with 0.

## Cause

It split bytes at line feeds, and shared nothing with `import`.

## Fix

It reads lines and cells with `import`'s code, refuses a rounded number, and says how many parcels had no scans, which shows a header or a second column. An id that is empty or too long fails only itself: the command answers the others and exits with 2, and Python's `where_many` gives it a `gap`.

## Cost

An id that is not UTF-8 must be written with `\xNN`, and one that ends with a separator must be quoted.

## Test

`a_saved_list_has_the_ids_of_a_clean_one` in `import/list.rs`, `where_reads_a_saved_list_and_fails_only_for_its_bad_ids` in `crates/cli/tests/processes/read_back.rs`, and `test_a_bad_id_fails_only_itself` in `clients/python/tests/test_callers_code.py`.
