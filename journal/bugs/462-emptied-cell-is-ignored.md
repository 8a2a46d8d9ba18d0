# Bug 462: `import` ignores an emptied cell beside its hexadecimal form

Status: fixed.

**Found by** an independent test of the fixes of backups, imports and the feed.

**How it shows.** An export's value `007` is emptied by hand, and the old value is imported.

**Cause.** Since the fix of bug 425 such a value is given both ways, and an empty cell also means that only the hexadecimal form is given.

**Fix.** A hexadecimal cell that repeats its text begins with `\X`, and beside such a cell an empty one is a disagreement like any other. We considered judging by the bytes alone, without a mark. That cannot tell an emptied value beside a binary key from an export that was made with `--hex`.

**Test.** `tests/known-issues/fixed/462-import-misses-changes-to-an-export.py`.
