# Bug 872: a handoff drops a leaf's history although the leader has it in memory

Status: fixed.

**Found by** the simulator's seeds 76002095 and 88306515.

**How it showed.** One machine had some damaged pages. An open snapshot was then refused as too old by all three replicas of a group, none of which had given up any history.

**Cause.** A page that has been read stays in memory for a second. In both seeds the giver's leader had just read a page of a leaf's history, and the scrub then found it damaged on the disk. An offer must be able to read the run with its history, and could. But the payload asked only whether the page was damaged, and sent the leaf without. The receiver's replicas never had the history, and the giver's dropped theirs with the leaf.

We first suspected `Past::joined`, since both leaves were segments. The trace of the disk's requests ruled that out.

**Fix.** The payload goes by the same test as the offer: history is left behind only if it needs a damaged page that is not in memory either (`Past::is_unreadable`). Copies of a group and the rewrites of a purge use the same code. A handoff that does leave history behind now passes the moment `HistoryGivenUp`, as a replica that drops it does.

**Cost.** None.

**What is left** is [bug 873](873-history-stays-behind.md).

**Test.** `crates/scenario/scripts/snapshot-moves-with-history-that-is-still-in-memory.txt`.
