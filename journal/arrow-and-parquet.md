# Arrow and Parquet

## The problem

A planner took 28 s to get a day of five million scans into Arrow, all of it in making and unmaking Python objects. Parquet took a detour through
CSV, whose two hexadecimal columns arrived as junk. Nothing could read a backup but `restore`, so old days had to stay on three disks.

## Choices

| Question | Chosen | Passed over, and why |
|---|---|---|
| Crates | `parquet` with only Snappy for the program, and `arrow-data` for Python. A small crate of ours makes the columns for both | `arrow-array` and Parquet's writer for Arrow would have saved about 60 lines, and added `arrow-select`, `arrow-ipc` and FlatBuffers to every build, that of `./demo` too |
| The type of a value | Binary, or a string on request | Guessing from the first rows. A stream's schema comes first, and one odd value would then end an export of hours |
| Keys that are no scan's | A column `key`, which is otherwise null | Leaving such records out, or failing. The default table may hold any key |
| Where the file goes | To the standard output, like the other formats | A path, with a temporary file and a rename. The footer comes last, so a part of a file is unreadable anyway |
| Python's stream | `pyarrow`'s reader over our iterator | Arrow's C interface for streams, which would not need `pyarrow`. Its callbacks run on other programs' threads and return only a number, so Ctrl-C and the classes of errors would be lost |

None of those on the right was built. On a busy computer `parquet` took 46 s to compile and the three crates of Arrow 21 s, beside 148 s for our
own protocol, and no other crate of ours waits for them.

`to_arrow` first collected its batches in a local list. After an error a second call would then have returned only the rest, as if it were all.
The batches now stay with the scan, and a scan that has been read in one way refuses the other.

## Figures

These are of `tools/measure/analytics`: five million scans with JSON values of about 100 bytes, in a release build on an idle 32-core EPYC, with three
nodes on 8 cores and the client on 4 others. The first round follows the import and a backup.

| | Seconds, in three rounds |
|---|---|
| `export(day).to_arrow()` | 1.83, 1.07, 1.03 |
| `scan --parquet --text` | 3.43, 2.55, 2.51 |
| The same from a backup | 3.09, 2.48, 2.89 |

The file has 34 bytes a record. One thread encodes it, and it took about as long from either source, so encoding row groups side by side is the first thing to try.
In a later sitting `to_arrow` took 2.01, 1.12 and 1.10 s. We have not looked into why the first round is slower.
