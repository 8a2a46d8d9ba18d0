# Bug 849: `status` says nothing of a backup that a recovery has ended

Status: fixed.

**Found by** an independent test of backups, by reading.

**How it showed.** After a recovery the backup's hold was no longer listed, and nothing said that it could not be continued. Its next increment took a new hold before it was refused, so expiry then waited for it until `max-hold`.

**Cause.** The roster hid the holds from before a recovery, and dropped them with the next one that was placed.

**Fix.** `status` has a note for each, until `release`. From format 11 on they stay in the roster unless their room is needed. A backup does not place such a hold again, and one that had none releases what it took once it learns of the recovery.

**Cost.** None. It is a note and not a problem, since every recovery ends every backup, and "All is well" is how an operator knows that the recovery is over.

**Test.** `backup_outages::status_names_a_backup_that_a_recovery_has_ended_and_expiry_does_not_wait_for_it`.
