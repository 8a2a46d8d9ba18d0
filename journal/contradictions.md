# Where the documents contradicted each other

An independent listing of the promises of `ddb46317` found 18 places where two documents differed. We compared them with the code and the bugs' entries, by reading only.
Where the code does not keep the stronger promise, both texts stay, since a weaker promise is no fix.

## Settled

| Subject | What is true |
|---|---|
| The alert `ExpiryStopped` | It pages, as the runbook now says |
| The packages | CI unpacks the `.deb`, and does not install it |
| The list of open bugs | The table of known issues no longer claims to have them all. [Bug 101](bugs/101-no-rolling-upgrade.md), which was in no list, is now among the limits |
| Bringing a machine back | It is safe for the cluster to which the machine belongs. One that a [fork](fork.md) left behind has the old id, and can serve callers that still name that. It cannot be fenced: to a majority that returns, a fork made while it was off looks like the death of the survivors. `rule11-fork-with-two-spares` shows that it serves no client of the new cluster, and both places in the runbook now say the same |
| One bad line in a long pipe (D12) | It imports nothing, since the fix of [bug 421](bugs/421-long-pipe-is-imported-unvalidated.md) |

Three promises were rewritten. B18 now has the customer's words. D38 protected readable records by a refusal, whereas the command goes ahead and keeps them.
D122 now agrees with the guide. A restore into a cursor's own cluster only adds records, by ordinary writes, so the reader's copy stays exact, as `a_cursor_is_given_what_a_restore_writes_to_its_cluster_and_is_stale_in_a_new_one` shows.
To refuse that cursor would end every following backup and every reader at each `restore --merge`, and protect nothing.

| Id | Old text | New text |
|---|---|---|
| B18 | Data that was confirmed as saved is never lost. | Never lose data that was confirmed as saved, or data that can't be replaced. |
| D38 | If no replica can read a leaf, `status` names its keys and gives a `delete --unreadable`, which changes nothing and exits with 3 if any record can be read. | If no replica can read a leaf, `status` names its keys and gives a `delete --unreadable`, which changes nothing and exits with 3 if any of its leaves can be read after all. It keeps every write that is known to be its key's latest, and gives up no other record that can be read without `--doubtful drop`. |
| D122 | A cursor from before a restore is refused as stale. | A cursor from before a restore into a new cluster is refused as stale. A restore into its own cluster reaches it as ordinary writes. |

D61 has gained a condition: the roster's group must be well too. A group that cannot confirm the retention must stop expiring ([bug 352](bugs/352-cut-off-group-expires.md)), so this is a cost of that fix.
It also has a second exception: while expiry has stopped, a put whose key has expired is stored ([bug 457](bugs/457-expired-line-stops-an-import.md)).
D69 has an exception that `ddb46317` lacked, since the fix of [bug 41](bugs/41-merge-keeps-reverted-values.md) is to replace a value that a recovery has set back.

## Not settled

| The stronger text | What the code does |
|---|---|
| D60: nothing expires early, whatever the clocks say | A record goes early if the wall clocks are ahead and the cluster's clock has run fast too, or they were ahead when the retention was set: [bug 508](bugs/508-both-clocks-are-ahead.md) |
| D61: a record is gone within about 15 s | Each reboot of all machines delays expiry by its outage and up to 20 s more, until the retention is set again ([clock jumps](clock-jumps.md#what-it-costs)) |
| D118: revisions rise, whatever the clocks say | After a restore or a recovery they pass the time of day, and the last known revision by 2^30. Wrong clocks can leave both below a lost one, which [no fix can rule out](bugs/456-restoring-computers-clock.md) |
| Groups remember a write's id for ten minutes | A machine that is short of room for sessions forgets it after two and a half, and the retry ends as unknown (`ops/records/write.rs`) |
| The changelog of `ddb46317`: two members that were stopped cleanly serve, whatever became of the third | They wait after a reboot, or without a majority of all machines, as [the fault model](../docs/fault-model.md#what-is-refused) says |
| D43: zones of any sizes | [Bug 70](bugs/100-one-machine-takes-all.md) |
| D95: the bound on memory | Bug 152, and [the other limits](../docs/limits.md#bounds) |
| D102: receipts raise no false alarm | [Bug 390](bugs/390-callers-word-raises-alarms.md), before format 9 |
| D105: no restarted machine obeys a revoked name | [Bug 45](bugs/45-revoked-caller-at-start.md) |
| The guide: a client that saw a lost write is refused | [Bug 5](bugs/05-moved-keys.md), and a group whose loss was accepted is not checked |
