# Bug 855: `import` stored a header such as `Name,Code` as a record

Status: fixed.

**Found by** an independent test of the fix of bug 775.

**How it showed.** In a table of bytes, the key `Name` got the value `Code`. The command printed a note, and exited with 0.

**Cause.** Any two cells are a record there, and only the names `key` and `value` were taken for a header.

**Fix.** A file of several lines without that header is refused, with the remedy, unless numbers show that its first line is a record. They do if its key has three digits, or if one of its cells differs from another in that column only in its numbers.

| Option | Verdict |
|---|---|
| Skip a first line of words | It would drop the record `ann,admin` |
| Refuse every file without the header | It needs no judgement, but stops each script that pipes in lines such as `k1,v1` |
| Take any line with a digit for a record | `Column1,Column2` is what a spreadsheet calls unnamed columns |

**Cost.** A file of words alone needs the header `key,value`.

**What is left.** A header that reads exactly like the records, such as `SKU,2027` above whole numbers, is still stored, with the note. So is a header with no record below it.

**Test.** `an_ambiguous_file_of_bytes_is_refused_with_the_cause`, in `crates/cli/src/commands/import/tests.rs`.
