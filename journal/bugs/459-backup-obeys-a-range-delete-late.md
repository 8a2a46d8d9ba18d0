# Bug 459: a following backup obeyed a range delete late

Status: fixed. It was never released.

**Found by** an independent test of the fixes of backups, imports and the feed.

**How it showed.** Scans that were written after a range delete, and expired within a minute of it, were missing from the backup.

**Cause.** A link obeyed a step of a range delete whenever it first saw the step's entry in the audit trail, and then erased the spared records of all earlier links. A step that found no key among small leaves did not show in the feed, so the follower read its entry only at a later look.
A range delete just before a full copy, or during one, was obeyed late in the same way.

**The first fix,** which [is gone](#the-second-fix). The entry has the step's revision. A link obeys it only for the keys at which its own cursor has passed that revision, and neither the last link's cursor nor the full copy had. That replaces the limit of a minute, and the list of steps that had been obeyed.
Since a step now has one chance, it always shows in the feed, and every replica records it as it applies it. Its entry is filed under its depot, so that a flood in one depot folds no entries of another.

**Cost.** A full copy asks for the feed's place once more, when it ends. A step that finds nothing has its leaf sent to readers again.
A range delete during a full copy may not remove a record that was copied before it and is old enough to have expired by the first increment.

**Test.** `tests/known-issues/fixed/459-earlier-range-delete-empties-a-backup.py`, `backup_losses::a_finished_range_delete_explains_no_later_removal`, `backup_losses::a_flood_of_range_deletes_in_one_depot_hides_none_of_another_from_a_backup` and `backup_overlaps::a_range_delete_during_a_full_copy_takes_no_later_scan_from_the_backup`.

## What the fix broke

An independent test of the fix found four ways in which a step missed its one chance. In each, deleted scans that were old enough to expire stayed in the backup.

| When | Cause | Fix | Cost |
|---|---|---|---|
| The keys were down as the full copy began | The first cursor has no place for them, so no step counted as later | Until the feed has been read there, the place at the copy's end decides alone | None |
| They were down as it ended | That place is missing | The copy also notes the place after it has read each part, and goes by that | One more pass of the feed, without records, for each part |
| An increment reached only a machine that was cut off | Any one machine's trail was taken for the whole | For each replaced range, it must read the trail of a member that has applied the page's receipt | The increment waits, and then fails, while it reaches no such member |
| The trail was full of old steps, and about 120 followed in one depot | A depot with 16 KiB of steps counted as a flood | The oldest steps are folded first, unless one depot has half of all | A flood displaces the older half of the other depots' steps |

We did not fall back on the first cursor where the last is missing. A range delete during the copy would then take later scans from the backup. Nor can the copied records' revisions serve, since scans do not return them.
What remains is [bug 512](512-range-delete-during-a-full-copy.md).

The tests are `tests/known-issues/fixed/459-outage-hides-a-range-delete-from-a-backup.py`, `backup_overlaps::a_later_range_delete_is_obeyed_although_its_keys_were_down_as_the_full_copy_ended` and, in `state/removals.rs`, `old_range_deletes_go_before_the_latest_of_a_busy_depot`.

## The second fix

Another independent test showed two more ways. The one machine that the backup reached had just been filled by a snapshot, and had yet to get the trail's entry. Or 2,500 range deletes with long bounds in two other depots displaced the entry, since neither depot had half of the trail.

All six had one cause: the trail is read at another time than the page, from other machines, and is no part of a group's state. Now [each page reports its own range deletes](../why-a-record-went.md), and a backup takes none from the trail. That also has the costs.

The tests are `backup_losses::a_flood_of_range_deletes_in_three_depots_hides_none_of_a_fourth_from_a_backup`, and the variant `proxy` of `459-outage-hides-a-range-delete-from-a-backup.py`, in which the backup reaches no trail at all.
