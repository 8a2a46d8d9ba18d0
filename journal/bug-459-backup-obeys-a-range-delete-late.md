# Bug 459: a following backup obeys a range delete late

Status: open.

**Found by** an independent test of the fixes of backups, imports and the feed.

**How it shows.** Scans that were written after a range delete, and expired within a minute of it, are missing from the backup.

**Cause.** Among small leaves the delete clears in place, and the feed shows no wide replacement. The follower reads its entry only at a later look, and then erases the spared records of all earlier links.

**Fix to try.** Give the entry the revision at which it took effect, and erase only older records.

**Test.** `tests/known-issues/459-earlier-range-delete-empties-a-backup.py`.
