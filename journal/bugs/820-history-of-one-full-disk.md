# Bug 820: a snapshot is too old at one leader, although other replicas have its history

Status: open. The read is refused, and no answer is wrong.

**Found by** a review of the known limits.

**Cause.** A replica drops its history by itself when its disk or memory is full, or a page stays damaged. Nothing fetches it again, and only a leader serves reads at a snapshot.

**Options that were not built.**

- A leader that lacks the history could hand its lead on. But any reader could then move leaders, and the balancer would move them back.
- The leader could pass the read to a follower that has applied the pin. A list of differences also needs the present, so that follower must first ask for the commit index. This is the next design.
- The repair of damaged leaves could fetch a past too, once there is room again.

**Test.** `crates/scenario/scripts/known-820-history-of-one-full-disk.txt`, which is expected to fail.
