# Bug 820: a snapshot is too old at one leader, although other replicas have its history

Status: fixed.

**Found by** a review of the known limits.

**How it showed.** Two disks were full for a moment. One of those machines later led, and refused a snapshot that the third could have served.

**Cause.** A replica drops its history by itself when its disk or memory is full, or a page stays damaged, and only a leader served reads at a snapshot.

**Fix.** From format 11 on, a leader that has confirmed such a read and lacks the history asks its mates, and passes the first answer on (`replica/reads/borrowed_history.rs`). A mate answers once it has applied what the leader had committed, so a list of differences has the present too.

| Considered | Why not |
|---|---|
| The leader hands its lead on | Any reader could then move leaders, and the balancer would move them back |
| The mate answers the search itself | The search would take it for the leader, and a client that came straight to the leader has no search |
| The repair of damaged leaves fetches a past too | It would need room on the very disk that lacked it |

**Cost.** Such a read takes one more round trip, and both mates do its work. If none has the history and one is down, the refusal takes 0.6 s. A leader has 16 such reads under way at a time.

**What is left.** The feed at a snapshot is served only by a leader, and a backup then does without its snapshot. A leaf that such a leader hands to another group arrives without its history.

**Test.** `crates/scenario/scripts/snapshot-is-read-from-the-replica-that-kept-its-history.txt`.
