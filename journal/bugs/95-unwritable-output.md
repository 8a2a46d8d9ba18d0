# Bug 95: `get` said "no such record" when it could not write its output

Status: fixed

## How it showed

`rightlink get KEY > /dev/full` exited with 1 for a key that had a record. A script takes that code to mean that there is none (D16).

## Cause

Every command exited with 1 if it could not write to stdout. For `check` and `backup --verify`, that code says that the tree or the backup is unsound.

## Fix

Such a failure exits with 4, since the command may have done its work. A reader that closes its pipe early is still no error.

## Test

`output_that_cannot_be_written_is_no_negative_answer` in `cli/tests/processes/commands.rs`. Without the fix, `get` exits with 1.

## Cost

None.

## Second reading

An independent reader found that `get KEY 1< FILE` and `scan 1< FILE` printed nothing and exited with 0, which for a scan says that it is complete (D14). Rust's `Stdout` reports success when its descriptor is not open for writing.
The program now writes to the descriptor itself, and exits with 4. `output_to_a_file_that_is_only_open_for_reading_is_no_success` saw exit code 0 without that.

By reading, every command writes its results through `output::write`, and `get` has no other way to exit with 1.

Another reader checked that change, by reading only. `write_all` repeats a short or interrupted write to the descriptor, and nothing else in the program writes to stdout, so no buffered output can be overtaken.

## A closed stdout

`scan >&-` and `get KEY >&-` still printed nothing and exited with 0, since Rust's runtime opens `/dev/null` in place of a closed descriptor before `main`. The program now looks at the descriptor before the runtime does,
from `.init_array`, and exits with 4 at its first output. `output_to_a_closed_descriptor_is_no_success` saw exit code 0 without that. It also checks that a `/dev/null` which the caller opened is still no error.

The cost is one `unsafe` attribute. A script that closes stdout to silence a command must use `> /dev/null` instead. Nodes and proxies write nothing there.

An independent reader tried that change on a real node. `get`, `scan`, `status`, `check`, `locate` and `local up` exited with 4 when stdout was closed, and `get` did so with all three descriptors closed too. An absent key still gave 1, and `put`, which prints nothing, gave 0.
No command lost a result unnoticed. Two small things remained. `--help` and `--version` are printed by the argument parser, and exit with 0 although stdout is closed, as does `--help` when it is full.
And `import` took a closed stdin for an empty one: it said that it imported 0 records, and exited with 0.

That last one is fixed in the same way, and `import` exits with 2. `an_import_from_a_closed_descriptor_is_no_success` saw exit code 0 without that.
