# When a revocation has succeeded

## The problem

`cert revoke` exited with 0 once a quorum had the name. A machine behind a partition went on admitting it, for commands too, and a proxy could for five seconds ([bug 45](bugs/45-revoked-caller-at-start.md)).
A cluster that was restored under the same authority admitted every revoked name. And issuing a name again with a smaller role looked like a demotion, but took nothing away.

## Machines that do not confirm

A lease on serving records would let the command wait a silent machine out, but a group that has its majority must keep serving. So the command can only tell the truth.

| It exits with 0 if | Flaw |
|---|---|
| No group has a majority among the silent machines | One of them can pass a request on as the partition ends, before the news reaches it |
| Their ports are closed | A firewall closes ports too |
| The operator names them as stopped | A stopped machine that restarts alone still answers `status`, and believes a revoked machine |
| **Every listed machine has confirmed** | A cluster with a dead machine gets exit code 4 until that is drained with `--gone` |

**Proxies** are listed nowhere, but each stops five seconds after it asked for its last list. The command waits that out. Machines could note their last poll and spare a cluster without proxies the wait, at the price of another request and of state that a restart loses. We did not build that.

## Machines that were drained while they were away

At first a drain ended the wait, but a machine that is drained behind a partition runs on with its old list. On real processes the command exited with 0 beside a paused, drained machine.
The roster already keeps a removed machine's address until it says farewell, so the command now asks those too, and the keepers. `drain --gone` is the operator's word in place of the farewell, and logs the same entry, so it works in format 9.

| Option | Flaw |
|---|---|
| Running `drain` again forgets the machine | That is also how an interrupted drain is resumed |
| A flag of `cert revoke` names the machines to skip | Every later revocation would need it again |
| Forget the oldest beyond 256, as before | The command would exit with 0 without them. In format 10 no drain begins instead |

A new machine at the same address still ends the wait, since the old one can then be neither asked nor called.

## Commands on a machine that is cut off

Every ten seconds a machine with TLS repeats the question of its restart check, which needs no new message and so works in format 9. All ask at the same reading of the cluster's clock, so a collector's rounds are shared. By arithmetic, that is about a hundred messages a second among 300 machines. We did not measure it.
Asking only when a command arrives would cost nothing when idle, but would hold each command back, and refuse it from the first second of an outage.

The guard judges the lease by its own two clocks, so a process that wakes from a pause does not obey first and look later.

**`status` is not a command.** We planned to refuse it too. But a running machine serves that name its records anyway, and a survivor that refused would look dead, so that `status` would advise a fork without its disk.
For the same reason `--leave-cluster` lifts the limit: a fork speaks to several machines with one certificate.

## Restores

`init` asks each founder for its `revoked.txt`. That file may be old, so each point of a backup also has the list, and `restore` revokes those names before it writes.
A name means something only under one authority. Under a new one, `node-3` may be an honest machine. So the backup has digests of the keys that its maker trusted, and the list applies only if the restoring command trusts one of them.
It does not apply to the backup's own cluster, whose list is newer. The list is that of the latest point, even for a restore to an earlier one.

## Smaller roles

Machines cannot tell which of a name's certificates is the newest, so the authority refuses. It keeps the certificates that still work in `.issued`, since a holder's directory may be moved away, or be overwritten by one that expires sooner.
An authority of an earlier release knows only the certificate that is still in the holder's directory.
