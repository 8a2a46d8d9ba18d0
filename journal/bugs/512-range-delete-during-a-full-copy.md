# Bug 512: a backup can miss a range delete during its full copy

Status: fixed. It was never released, and was a cost of the first fix of [bug 459](459-backup-obeys-a-range-delete-late.md), which lost scans.

**Found by** an independent test of that fix.

**How it shows.** Scans that were copied, then deleted by range, and are old enough to expire by the first increment, stay in the backup.

**Cause.** A step is obeyed only if it is known to be later than the copied records. That is known from the feed's place after their part was read. A step during that read is before this place. A part of an interrupted run has no such place, nor has one whose keys went down just then. The place at the copy's end then stands in, unless the keys are down at that time.

**What we tried.** At first every step during the copy was missed. Noting a place for each part left only these cases. Closing them needs the revisions of the copied records, which scans do not return and parts do not store.

**Fix.** The full copy reads pages of the feed in place of scans. Each says the revision of the last delete among its keys, as of the moment at which it was read. A part stores those in its appendix, and the finished copy's cursor skips to them. So the first link is told of exactly the later deletes.

Storing every page's own place would be as exact, but would add about 100 MB to the manifest of four billion records. Only pages that had a delete need one.

**Cost.** Each record of a full copy crosses the network with 8 more bytes, and a leader reads a segment whole for it.

**Test.** `a_range_delete_takes_the_scans_that_an_interrupted_run_had_copied` in `backup_overlaps.rs`, and the three before it.
