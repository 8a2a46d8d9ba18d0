# Bug 534: a following backup failed every other pass once its first machines had gone

Status: fixed.

**Found by** an independent test of operators' tools.

**How it showed.** The machine in a follower's `--cluster` was drained, and the retention was changed. From then on the follower said every ten seconds that nothing was being backed up.

**Cause.** Before it copied what the old retention had left, it asked only the machines of its command line.

**Fix.** It asks those that the cluster has now, as for all else.

**Test.** `backup_losses::a_follower_copies_what_a_retention_has_left_although_the_machine_that_it_was_given_has_gone`.
