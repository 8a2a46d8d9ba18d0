# Bug 535: a backup dropped scans that a late retention had removed

Status: fixed. Backups no longer infer removals, and one that still did is restored but not continued. The rest of this entry is about the deleted code.

**Found by** an independent test of operators' tools.

**How it showed.** `set retention 1h` ended with an unknown outcome, and `set retention 30d` was refused. An increment ran. The first setting then took effect and was replaced, and the next increment dropped expired scans.

**Cause.** Of the requests that a backup knew, it took only the last for one that might yet take effect.

**Fix.** From format 9 on, a backup spares only [what groups report](../why-a-record-went.md). Before that, it counts every request that is later than the last retention that it saw in force. A request to turn it off ends none, since a refused one looks like the one that did.

**Cost.** That errs on the side of keeping scans. When the retention changes, one increment also counts those from before the backup began, unless it has seen a later one in force. It then misses deletes as in [bug 532](532-ended-retention-hides-deletes.md), and copies those scans again.

**What is left.** Until `upgrade finalize`, the backup knows of a retention that was set and lifted between two increments only from the trail, which [new disks may lack](536-trail-lacks-a-retention.md). Nothing else in format 8 records it. To assume one at every change of the roster would hide deletes in plain use.

**Test.** `what_a_retention_removes_is_spared_although_it_took_effect_after_*` in `backup/observer/tests.rs`. `known_535_*` there is expected to fail.
