# Bug 462: `import` ignores an emptied cell beside its hexadecimal form

Status: open.

**Found by** an independent test of the fixes of backups, imports and the feed.

**How it shows.** An export's value `007` is emptied by hand, and the old value is imported.

**Cause.** Since the fix of bug 425 such a value is given both ways, and an empty cell also means that only the hexadecimal form is given.

**Fix to try.** Mark the hexadecimal cells that repeat their text.

**Test.** `tests/known-issues/462-import-misses-changes-to-an-export.py`.
