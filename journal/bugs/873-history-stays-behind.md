# Bug 873: a leaf moves without the history that only its leader has lost

Status: open.

**Found by** reading the code for [bug 872](872-handoff-drops-history-at-hand.md). [Bug 820](820-history-of-one-full-disk.md) had noted it.

**How it shows.** A leader has lost a leaf's history, to a full disk or a damaged page. The snapshot is still read from its mates. Then the leaf moves to another group, and the snapshot is too old for its keys. No answer is wrong.

**Cause.** A handoff carries the leader's copy of the leaf. No run is offered while a page of its history is unreadable, but after ten seconds the leader gives that history up. Damage can also come to light after the run was let go of, when writes are waiting for it.

**What a fix needs.** The leader would fetch the history from a mate before it offers the run, which takes a new message. Handing the lead on is simpler, but no replica knows whether its mates have the history, so the lead could circle. Neither has been tried.

**Test.** `crates/scenario/scripts/known-873-history-stays-behind.txt` is expected to fail.
