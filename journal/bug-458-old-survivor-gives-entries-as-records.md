# Bug 458: a survivor of the earlier release gives index entries as records

Status: open.

**Found by** an independent test of the fixes of the index and of retention.

**How it shows.** The index had been turned off, and a recovery's survivor ran `ddb46317`. Afterwards 5,001 records counted as about 8,950.

**Cause.** The fix of bug 355 relies on the survivor to leave out the entries.

**Fix to try.** Refuse a recovery from such a survivor, as `fork` does.

**Test.** None, since the cases have no earlier release.
