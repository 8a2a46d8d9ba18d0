# Bug 536: an increment that read only new disks' trails dropped expired scans

Status: fixed from format 9 on.

**Found by** an independent test of operators' tools.

**How it showed.** A retention was set and lifted between two increments. Two disks were replaced and the third machine was stopped. An increment within about a second dropped all 300 expired scans.

**Cause.** The backup learnt of the retention only from the audit trail, which those machines had yet to get.

**Fix.** From format 9 on, a backup spares only [what groups report](../why-a-record-went.md). Before that it still depends on the trail, which is listed with [bug 535](535-late-retention.md).

**Test.** `tests/known-issues/fixed/536-backup-without-the-trail-drops-expired-scans.py`.
