# Bug 641: replies that come late to slow readers are dropped

Status: fixed, as [bug 795](795-short-stall-drops-slow-readers-answers.md). It lost nothing, since only a read was refused, with `OVERLOADED`.

**Found by** `fixed/65-unread-replies-pass-the-bound.py` on a crowded computer. It dropped 8 answers in one run of six. In one of twelve more, some with a paused leader, another caller's large read was refused for a minute.

**Cause.** A machine keeps room for the replies that it expects. So that requests for a dead group hold up no others, [that forecast lapses](543-waiting-scans-hold-up-a-connection.md) if no reply comes: after 30 ms for a caller that holds most of the budget, and otherwise after half a second.
The room then goes to other callers. If the leader was only late, all the replies come, and pass the budget for unsent ones. Large reads are then refused until the slow callers have read theirs.

**Wrong guess.** We suspected the longer lapse. But a leader that was paused for a second, while all callers began at once, cost no answer in four runs. It takes callers that begin in turn, so that each holds most of the budget for 30 ms.

**Options that were not built.** A machine cannot tell a late leader from a dead one.

- The longer lapse could apply whenever others hold a quarter as much as the caller. That does nothing for callers that begin in turn.
- A lapsed forecast could go on counting against other parties. Then a few callers with scans for a dead group would slow everybody's large reads for as long as it is dead, which is bug 543 again.

**Test.** `tests/known-issues/fixed/641-late-replies-are-dropped.py` pauses the leader for a quarter of a second. Before the fix, in six runs of six, 7,668 to 17,519 of 28,800 answers were dropped, and the other caller was refused.
