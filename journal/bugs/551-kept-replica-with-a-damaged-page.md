# Bug 551: `remains --save` left out the sound pages of a kept replica's damaged leaf

Status: fixed.

**Found by** an independent test of operators' tools.

**How it showed.** A replica with another history than its group had one flipped bit. A later write to that leaf, on a sound page, was not saved. The command blamed the disk, also after the restart that it advised.

**Cause.** It used the same request as `delete --unreadable`. That one compares replicas by their logs, and so is refused for one with another history.

**Fix.** `remains` and a recovery's salvage have a request of their own, which reads any halted replica.

**Test.** `tests/known-issues/fixed/551-kept-replica-with-a-damaged-page.py`, which failed without the fix.
