# Bug 401: records that were deleted one by one kept their room

Status: fixed.

**Found by** an independent test of the tree and its storage.

**How it showed.** After 98% of 400 MiB had been deleted, the pages still took 361 MiB.

**Cause.** A segment or a leaf was written again by the size of its tombstones, and not by what they hid.

**Fix.** A segment is also crowded once its late changes number a quarter of its records. An ordinary leaf with as many tombstones goes to the compactor, which keeps to the pace of a full disk. Deletes thus cost more writes.

**A first version** rewrote even a leaf of 300 bytes, which frees no sector. It now takes about 4 KiB of deleted records.

**What is left.** A delete reads nothing, so each record is taken to be of average size. A few large ones among many small ones keep their room until the segment is next written. No segment is written again while a member's disk is full.

**Test.** `records_that_are_deleted_one_by_one_give_their_room_back`, in the simulator. It fails without either half.
