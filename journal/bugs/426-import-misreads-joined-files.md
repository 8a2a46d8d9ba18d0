# Bug 426: `import` misread joined files, padded headers and rounded numbers in JSON

Status: fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** With `--extra-fields keep`, a second file's cells were stored under the first file's names. One added column named with a trailing blank made every value lose its blanks. A parcel that was the JSON number 3.4e+17 was taken as that text.

**Cause.** A repeated header was known by its columns' roles, and all extra columns have one role. Any name counted as a sign of padding. The check for rounded ids was only in CSV.

**Fix.** A repeated header that renames a kept column is refused, as is a parcel that is a floating-point number. Only the known columns' names show padding.

**Test.** `tests/known-issues/fixed/426-import-misreads-edited-and-joined-files.py`.
