# Bug 531: after a recovery, a change of the retention hid deletes from a backup

Status: fixed.

**Found by** an independent test of operators' tools.

**How it showed.** After a recovery, a new backup was begun and the retention was changed. Scans of that day which were then deleted stayed in the backup, and its points named a horizon in 2061.

**Cause.** The cluster's clock leaps in a recovery. Only the horizon of the retention in force allowed for that, and not that of one which had ended.

**Fix.** From format 9 on, a backup spares only [what groups report](../why-a-record-went.md). Before that, one function works out both horizons.

**Test.** `a_retention_from_before_a_recovery_has_not_gone_by_the_leap_of_the_clock` in `backup/observer/tests.rs`.
