# Bug 535: a backup dropped scans that a late retention had removed

Status: fixed from format 9 on.

**Found by** an independent test of operators' tools.

**How it showed.** `set retention 1h` ended with an unknown outcome, and `set retention 30d` was refused. An increment ran. The first setting then took effect and was replaced, and the next increment dropped expired scans.

**Cause.** Of the requests that a backup knew, it took only the last for one that might yet take effect.

**Fix.** From format 9 on, a backup spares only [what groups report](why-a-record-went.md). Before that, it counts every request that is later than the one in force.

**What is left.** Until `upgrade finalize`, it still shows if no retention was in force. A refused request to turn it off looks like the one that did. Counting every earlier retention then would hide deletes in plain use, as in [bug 532](bug-532-ended-retention-hides-deletes.md).

**Test.** `what_a_retention_removes_is_spared_although_it_took_effect_after_a_later_one_was_refused` in `backup/observer/tests.rs`. `known_535_*` there is expected to fail.
