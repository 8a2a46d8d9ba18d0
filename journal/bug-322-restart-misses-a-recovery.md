# Bug 322: restart misses a recovery

Status: open. No fix has been tried.

An independent test of replication found it on real processes. After one rollback and the return of a machine that was drained while dead, a restart can miss a recovery, and a retired group then serves old values.

The cause, by reading: `change_electorate` counts a laggard that is removed as caught up, so it can later help to make a quorum of the old electorate.

That test has yet to be made a case of `tests/known-issues`.
