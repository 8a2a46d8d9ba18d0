# Bug 844: a leaf whose reads hang is given up with its sound parts

Status: fixed.

**Found by** reading the fix of [bug 786](786-three-flipped-bytes-lose-a-leaf.md).

**How it showed.** One part of a leaf made reads hang on every replica. What `delete --unreadable` asks for then had none of the leaf's records, although the other parts could be read.

**Cause.** Only a segment was searched for the part that hangs. The disk also reads a small page in one go, whichever part is wanted.

**Fix.** The first page of any leaf is searched, by a salvage and by the supplier of a repair. While a read of a page hangs, the disk is asked for nothing but its directory and one part.

**Cost.** Up to two more reads hang for each such leaf that is salvaged or that a peer asks for, and the search takes about four seconds. Sixty-four leaves are searched at once.

**What is left.** Ordinary leaves are searched only while under 512 reads hang, and in a recovery or by `remains` while under 16 do. Without that second bound, repeated recoveries from a disk that keeps stalling made no progress in the simulator. So the disk keeps [threads for its sound pages](27-hung-read-blocks-recovery.md#what-is-left). A machine of `d796e2ab` gives no parts of an ordinary leaf, so upgrade it before giving leaves up.

**Test.** `a_part_whose_reads_hang_on_every_replica_does_not_keep_its_neighbours_from_being_salvaged` in `machine/races/mending.rs`. Its disk hangs on any read that is not narrow. The real disk's narrow read has no test with a sector that hangs.
