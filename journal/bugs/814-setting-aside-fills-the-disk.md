# Bug 814: setting replicas aside filled the disk

Status: fixed.

**Found by** an independent test of the core, on real processes.

**How it showed.** A machine returned with another history in every group, and had room for a second copy of any one group but not of all. It set them all aside at once, and the copies filled its disk. Nothing was lost.

**Cause.** Every replica was judged in the same tick against the same free space and memory.

**Fix.** Room is promised to each copy until that is complete (`machine/room/rebuilds.rs`), with a margin of 15%. The machines of one disk keep to equal parts of its free space, and take turns at going beyond theirs with a single copy.

The first version still overfilled a simulated disk, since a copy can be complete before the disk reports its pages. Records that have no pages yet are now taken off the free space.

**Cost.** A replica for which there is no room stays kept until `remains` has saved it. Two shards whose copies each exceed their parts can still overlap, if the first takes longer than its turn of 10 s.

**Test.** `no_more_replicas_are_set_aside_than_the_disk_can_hold_copies_of`.
