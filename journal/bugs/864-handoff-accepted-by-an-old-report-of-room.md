# Bug 864: a group takes records although a member's disk has just become nearly full

Status: fixed.

**Found by** the simulator's test of [bug 814](814-setting-aside-fills-the-disk.md), once copies had become quicker.

**How it showed.** A machine rebuilt three replicas, which took its disk from 64% to 96% in a third of a second. One of its groups then took two runs of leaves, and the disk overflowed.

**Cause,** by reading. A receiver judged an offer by its own last report of its load, which was older than the copies.

**Fix.** It looks at its members' latest heartbeats as it accepts an offer that has records.

**Cost.** None.

**Test.** `no_more_replicas_are_set_aside_than_the_disk_can_hold_copies_of` in the simulator's `set_aside.rs` failed before, and passes unchanged.
