# Bug 845: a backup calls itself whole with a roster that nobody has confirmed

Status: fixed.

**Found by** reading the fix of [bug 716](716-follower-misses-tables.md).

**How it showed.** With three of the roster's five members out of reach, an increment and a full backup both exited with 0. Those three could have been making tables or revoking names. The test stops them, and so shows the claim and not a missing table. An older case, `41-merge-of-a-majority-that-ran-on.py`, took such a backup from two machines that were cut off while the rest went on, and now needs `--partial`.

**Cause.** After a quarter of the timeout the newest roster at hand stood in for the confirmed one, on the ground that a group without a majority changes nothing. But a backup cannot tell a dead majority from one that it cannot reach.

**Fix.** The roster's group counts as one more range that is down. An increment stores the records that it reads, does not move the time up to which it is complete, and fails after its usual patience. A follower says that it is waiting. A full backup needs `--partial`, and then warns. It is enough if the roster was confirmed as its run began, so a cluster that fails during the last upload does not cost the backup.

**Cost.** While the roster's group is down, backups exit with 3, where they used to succeed. Their records are stored as before.

**What is left.** Before format 11 no roster can be confirmed. A restore still takes the stand-in.

**Test.** `backup_outages::no_backup_is_whole_while_the_roster_is_not_confirmed_but_the_records_are_stored`.
