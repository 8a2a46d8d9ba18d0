# Bug 786: one damaged byte on each replica loses a whole leaf

Status: fixed.

**Found by** an independent test of the core.

**How it showed.** One byte was changed in the same leaf on each replica, each in another part of its page. No repair healed it, and the `delete --unreadable` that `status` printed erased all 90 records, although each had two sound copies.

**Cause.** An ordinary leaf's first page had gained a directory of parts with their own checksums, as a segment has. Repair and salvage still read by parts only in segments.

**Fix.** Any leaf with a damaged page is read by parts: by the peer that supplies a repair, by `delete --unreadable`, by a recovery and `remains`, and by lookups, scans and feeds, so its sound parts stay served. A page without a directory is one part. The disk reads a small page in one go, which one bad sector fails, so it then reads the directory and each part by itself.

On real nodes with the same part damaged on all three, 78 of the 90 records were salvaged. A recovery from one damaged survivor served as many.

**Cost.** A damaged leaf takes one more read before it is given up, which is begun for 64 leaves at a time. A salvage cuts a leaf at the parts that are lost.

**What is left.** A leaf's upper pages have no parts. An ordinary page whose read hangs was [searched only later](844-hung-leaf-is-given-up-whole.md).

**Tests.** The last two in `machine/races/mending.rs`, and `a_bad_sector_in_a_small_page_leaves_its_other_parts_readable` in the disk's tests.
