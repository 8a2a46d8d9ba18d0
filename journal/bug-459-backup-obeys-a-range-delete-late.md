# Bug 459: a following backup obeyed a range delete late

Status: fixed. It was never released.

**Found by** an independent test of the fixes of backups, imports and the feed.

**How it showed.** Scans that were written after a range delete, and expired within a minute of it, were missing from the backup.

**Cause.** A link obeyed a step of a range delete whenever it first saw the step's entry in the audit trail, and then erased the spared records of all earlier links. A step that found no key among small leaves did not show in the feed, so the follower read its entry only at a later look.
A range delete just before a full copy, or during one, was obeyed late in the same way.

**Fix.** The entry has the step's revision. A link obeys it only for the keys at which its own cursor has passed that revision, and neither the last link's cursor nor the full copy had. That replaces the limit of a minute, and the list of steps that had been obeyed.
Since a step now has one chance, it always shows in the feed, and every replica records it as it applies it. Its entry is filed under its depot, so that a flood in one depot folds no entries of another.

**Cost.** A full copy asks for the feed's place once more, when it ends. A step that finds nothing has its leaf sent to readers again.
A range delete during a full copy does not remove a record that was copied before it and is old enough to have expired by the first increment.

**Test.** `tests/known-issues/fixed/459-earlier-range-delete-empties-a-backup.py`, `backup_losses::a_finished_range_delete_explains_no_later_removal`, `backup_losses::a_flood_of_range_deletes_in_one_depot_hides_none_of_another_from_a_backup` and `backup_overlaps::a_range_delete_during_a_full_copy_takes_no_later_scan_from_the_backup`.
