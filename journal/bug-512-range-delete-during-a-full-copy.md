# Bug 512: a backup can miss a range delete during its full copy

Status: open. It is a cost of the fix of [bug 459](bug-459-backup-obeys-a-range-delete-late.md), which lost scans.

**Found by** an independent test of that fix.

**How it shows.** Scans that were copied, then deleted by range, and are old enough to expire by the first increment, stay in the backup.

**Cause.** A step is obeyed only if it is known to be later than the copied records. That is known from the feed's place after their part was read. A step during that read is before this place. A part of an interrupted run has no such place, nor has one whose keys went down just then. The place at the copy's end then stands in, unless the keys are down at that time.

**What we tried.** At first every step during the copy was missed. Noting a place for each part left only these cases. Closing them needs the revisions of the copied records, which scans do not return and parts do not store.

**Test.** `a_range_delete_during_a_full_copy_takes_the_scans_that_were_copied_before_it` in `crates/cli/tests/processes/backup_overlaps.rs` passes, and `known_512_*` there is expected to fail.
