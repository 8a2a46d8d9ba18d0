# Bug 458: a survivor of the earlier release gives index entries as records

Status: fixed.

**Found by** an independent test of the fixes of the index and of retention.

**How it shows.** The index had been turned off, and a recovery's survivor ran `ddb46317`. Afterwards 5,001 records counted as about 8,950.

**Cause.** The fix of bug 355 relies on the survivor to leave out the entries.

**Fix.** A recovery names the machines that it is about to read, and the command refuses if one runs an earlier release, by the check that `fork` has. That covers the survivors before anything is changed, and later a member that has returned meanwhile and the groups with stranded handoffs.
`delete --unreadable` checks its laggards in the same way, and `remains --save` its machine.
The command cannot filter the entries itself, since an old survivor does not say which build of the index it has, and keys of that range may be records.

**Cost.** During an upgrade, the survivors must be restarted with the new release before a loss can be accepted.

**Test.** `tests/known-issues/fixed/458-old-survivor-gives-entries-as-records.py`. It tries only the survivors' check.
