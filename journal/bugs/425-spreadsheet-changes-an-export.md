# Bug 425: an export that a spreadsheet had only opened and saved came back changed

Status: fixed.

**Found by** an independent test of the clients and connectors, with LibreOffice.

**How it showed.** 22 records became 19, and `import` exited with 0. The parcels `00123` and `123` merged, and the value `12:30` became `12:30:00 PM`.

**Cause.** The fix of bug 369 knew one kind of damage by its look. Most kinds have no look.

**Fix.** Text that a spreadsheet may change is exported both as text and in hexadecimal, and `import` refuses a row in which the two disagree (bug 419). Hexadecimal alone would have made most numeric parcel ids unreadable. A column with a checksum would cover every spreadsheet, but changes the header for all readers, and refuses every deliberate edit. Which text may change is a judgement: it knows numbers, times, and the months and truth values of five languages.

**Test.** `tests/known-issues/fixed/425-export-is-changed-by-a-spreadsheet.py`.
