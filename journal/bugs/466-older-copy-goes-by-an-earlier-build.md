# Bug 466: an older copy mistook index entries and records for each other

Status: fixed.

**Found by** a reading of the fix of bug 453, and reproduced with three machines in one process.

**How it showed.** `delete --unreadable` reads a lagging member's leaf as it would be at the end of that member's log. If that part of the log turned the parcel index on, the entries were given as records. If it turned the index off, later records in its range were left out.

**Cause.** The leaf was of the end of the log, and the build of the index was of the last applied entry.

**Fix.** Both are of the end of the log, as they are for a stash.

**Test.** `an_older_copy_tells_entries_from_records_by_the_end_of_its_log`.
