# What `import` reads, and what it refuses to guess

## The problem

A trial with twenty files, saved as users save them, found that `import` exited with 0 after it had put times in seconds or milliseconds into 1970, dropped extra columns,
kept a blank in a parcel id and stored Windows-1252 as it stood. Ten ordinary files were refused, six of them with no word of the cause. It also counted only line feeds, and
it passed a bad line's escape sequences to the terminal, as `get` did with values and `status` with zones.

## The design

CSV and JSON each made their own record, with different rules: only CSV knew `time`. Now both produce named fields, and `fields.rs` makes the record.

| Question | Options | Chosen, and why |
|---|---|---|
| A number that is a present-day time in another unit | Convert it; refuse every time before 2000; refuse only those numbers | The last. To convert is to guess, and programs use small counters as times. The four units' ranges for 2000 to 2100 do not overlap, so the message can name one flag |
| A field named `micros` | Check it too, and have `scan --json` add `key_hex` to such records; believe it | Believe it. It names its unit, and earlier exports must come back exactly. A program that writes milliseconds under that name is not caught |
| Blanks around a value | Always trim; never trim; trim if the file pads its other fields | The last. Python's writer does not quote a value with outer blanks, so always trimming would alter data |
| The separator | Count characters; the first line that is a header or has a depot | The last. A value such as `1,2,3,4,5` in a file with semicolons defeats counting |
| A title | Skip all before the first good record; skip only what precedes a header | The last. The first would drop a first record that has a typo |
| Encodings | Guess; one decoder, which obeys a byte order mark or `--encoding` | The last (`encoding_rs_io`) |
| Splitting CSV | The `csv` crate, with our check of the quotes beside it; one splitter of 50 lines | The splitter. The crate accepts any quoting, so a second state machine was already needed. It also cannot say whether a cell was quoted, or take a blank before a quote |
| A key that is typed with a time in milliseconds | Refuse it like a bound; leave it | Left. `put` and `get` agree with each other, and scripts may store any key |

Two lines with one key still count as two records imported, and the last wins, as the help says. A spreadsheet's day number, such as 46389, cannot be told from a counter, and is read as microseconds.

## What it costs

User CPU to validate two million records with values of 100 bytes, in seconds: the debug profile, a crowded machine, three alternating runs.

| | Before | After | Before | After, with exact names tried first and plain strings not parsed again |
|---|---|---|---|---|
| CSV | 2.03, 2.04, 2.11 | 2.50, 2.47, 2.59 | 1.52, 1.51, 1.74 | 1.49, 1.52, 1.87 |
| JSON lines | 1.42, 0.97, 1.57 | 3.37, 3.47, 2.75 | 0.93, 1.00, 1.66 | 2.18, 2.53, 2.15 |

So a line of JSON takes about twice as long to read as it did, or 1.1 µs, and a file is read twice. That is the price of one set of rules for both formats.

## What was tried on it

Of 167 machine-made variants of three small files, none was misread. Those refused had a further column, a depot such as `17.0` or `1.7E+01`, or damaged cells.

## Replaced tests

- `csv_takes_quotes_either_kind_of_time_and_a_header_in_any_order` demanded that an extra column be dropped. `an_ambiguous_file_names_the_flag_that_settles_it` demands the refusal.
- `any_bytes_survive_the_round_trip` became `whatever_scan_prints_is_read_back_exactly`, which has the same cases and more, and goes through the whole reader.
- A test in `surprises.rs` stores a time in milliseconds on purpose, and now says `--time-unit us`.
