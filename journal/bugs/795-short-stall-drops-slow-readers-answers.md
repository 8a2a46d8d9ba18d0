# Bug 795: after a short stall, slow readers lose their answers and shut out other callers

Status: fixed. It is the same fault as [bug 641](641-late-replies-are-dropped.md).

**Found by** an independent search for tests that can fail by chance. `fixed/65-unread-replies-pass-the-bound.py` failed 17 of 19 runs on busy cores, and hid most of that as a fault that could not be set up.

**How it showed.** 32 callers each asked for 300 values of 64 KiB and were late to read. If the leader stood still for 0.15 s just then, about 8,600 of 9,600 answers were dropped, and another caller's read of 8 KiB was refused until the slow ones had read.

**Cause.** The fix of [bug 543](543-waiting-scans-hold-up-a-connection.md) lets the room that is kept for replies lapse, so that requests for a dead group hold up no others. A short stall looks the same. The machine read all the requests, and their answers then filled the budget for unsent replies.

**Fix.** A connection that asks for much keeps a copy of each read in flight. If the answer comes when there is no room for it, the connection keeps the request in place of the answer, and passes it on again once the client has caught up (`net/clients/deferred.rs`).
An answer whose forecast has lapsed takes only the room that a new request would get, so the rest of the budget stays free for other callers. The read takes effect between its request and its response either way, so it stays linearizable.

**Options that lost.** Lapsing only for groups that the machine believes to be down fails when both other members stall, or an election ends a long wait. Setting requests aside by group does nothing for those that name none.

**Cost.** Such a read is served twice. A connection that expects over 64 KiB of answers above 256 bytes copies each read, and its party is charged about 1.3 KiB for each. The time for that was not measured.

**Tests.** `slow_readers_lose_nothing_to_a_late_leader_and_leave_room_for_another_caller` in `net/clients/hoarding.rs`, and `fixed/641-late-replies-are-dropped.py`. The case of bug 65 again demands that no answer is dropped, and fails at once if another caller's large read is not served.
