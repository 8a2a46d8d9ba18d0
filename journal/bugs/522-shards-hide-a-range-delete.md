# Bug 522: with shards, an increment missed a range delete

Status: fixed. It was never released.

**Found by** an independent check of recorded requests.

**How it showed.** On nodes with shards, and with no fault, expired scans stayed in a backup if an increment came just after their range was deleted.

**Cause.** The backup read the audit trail of each node's first shard, and took what any shard had applied as proof that this trail had the step. It is a seventh way to [bug 459](459-backup-obeys-a-range-delete-late.md).

**Fix.** [The feed reports range deletes itself](../why-a-record-went.md).

**Test.** The variant `proxy` of `tests/known-issues/fixed/459-outage-hides-a-range-delete-from-a-backup.py` shows that a backup needs no machine's trail.
