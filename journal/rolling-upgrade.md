# Upgrading a machine at a time

**The problem.** [The first rule](versions.md) gave each new format two releases, one to read it and one to write it. It was never
followed: formats 6 and 7 each came with urgent fixes, and both needed a backup and a restore ([bug 101](bugs/101-no-rolling-upgrade.md)).
The written format was a constant that every start stamped on the disk. `53923e61` must be upgraded in place, and much of
what it sends and stores has to change. [formats.md](../docs/design/formats.md) has the resulting rules.

## When the format changes

Only the chosen options were built. The others were rejected by argument, and have no figures.

| Option | Verdict |
|---|---|
| Two releases | The first ships the new code switched off, and the operator restarts 300 machines twice. Replicas would still need one place in each log at which entries change their effect |
| A format for each connection | A log entry is encoded once and passed on, so an old third member would get what two new ones had agreed |
| The cluster switches by itself once every machine is new | The way back would close just as the last machine is restarted, before anybody has seen the release under load |
| **The operator finalizes** | Chosen. It costs one command, and waits for dead machines to be drained |

The format is kept in three places. A directory has one, because the old program checks only that and the greeting, so all directories are sealed
before anything new is sent. The roster has one, to say that they are. Each group has one, because replicas hear of a roster at different times.

Sealing when asked is not enough, since a disk can be restored from before the upgrade. So a machine also seals when it hears from a sealed peer.
**That was still too late:** a restored directory beside a current watermark repeats the elector's pledge in its first mark, before it has heard from anybody.
It now seals at the start if its marks hold anything of format 8. Since seals spread, the first one closes the way back, and `upgrade status` says so.

## How types change

| Option | Verdict |
|---|---|
| A frozen copy of each type of format 7, with conversions both ways | The starting design. Every type that holds a changed one needs a copy too |
| A new enum variant around each struct that grows | Group entries gained their vouched claims so. It needs an enum in the right place, and another variant for each field |
| Protobuf for the roster, heartbeats and operators' messages | Two encodings of each, for as long as format 7 is read |
| **Tagged fields behind a prefix that postcard never writes** | Chosen. A struct has its old bytes until a new field is set, so the codec needs no format |

Types then grow in two ways only, and a serializer can detect both. The simulator uses that one on everything that a machine of format 7 encodes, and tools use it to refuse
requests that an old machine would misread. Nobody keeps a list of what is new.

## Checks against the release itself

A build that is tested against itself passes whatever it does to the format. These checks use what `53923e61` wrote.

**Its logs.** Only the roster's entries had their effects pinned. Invented commands would mostly be stale for a group of the tree, and a generator would have to follow every change to the
types. So [a patch](patches/record-logs-of-format-7.patch) had that release's simulator record whole logs, and keep the shortest that reaches each case: a kind of command, its result, whether
it changed the state, and a rare branch that it took. 200 seeds gave 89 cases, but only 19 of the 23 kinds of command. Ten of its tests added the rest. That makes 49 logs, 5,828 entries and 383 KB, which replay in 3 s.
The test caught each of six small changes that were made on purpose: a range delete one leaf longer, or without its reach; a split that ignores the version; a floor of sessions one lower; an expiry that skips a key; and
a put-if-absent that forgets that it stored nothing. It does not see the answers to clients, or leaves that are only on disk.

**Its directories and a backup.** Four nodes were killed with records in pages and others only in the log. A node knows its disk for a copy on another computer, so the test
gives the marks this boot's id and removes the watermarks' times of creation. The data directories are opened as they were written.

**Its program.** `tools/release/rolling-upgrade` runs five nodes and a proxy of each release, under 2,000 checked operations a second from the old client. After each stage it kills all nodes and reads every record.
With the repair put off for nine minutes, it fails as it should. These figures are from an unoptimised new build, on a machine with a load average above 100:

| Stage | Operations | Failed or wrong | Longest stall, ms | Records read back |
|---|---|---|---|---|
| New commands and clients, old nodes | 8,000 | 0 | 111 | 23,461 |
| Two releases: expiry, two failovers with repairs, a join and a drain | 40,000 | 0 | 429 | 36,046 |
| All new, in format 7: a repair and expiry | 16,000 | 0 | 296 | 41,267 |
| Taken back | 8,000 | 0 | 415 | 43,712 |
| Upgraded again | 8,000 | 0 | 85 | 46,153 |
| Finalized, with the command and a node killed at each step | 16,000 | 0 | 156 | 51,405 |

That run was without TLS, and suggested that an old proxy outlives the upgrade. It does so only on loopback. With `--secure`, the last stage failed: a proxy of `53923e61` never names
its cluster to a machine, even if it was given the id. `finalize` should list it and refuse, and **in the next run it did not list it.**
The proxy was idle, and the node that had served its last request had been restarted since. The standby of a pair would have been shut out unnoticed. A proxy's poll for revocations now counts as a call.
The script expects both refusals, and CI runs it with and without TLS.

**Not covered.** The simulator runs only the new code, so mixed clusters meet only this script's faults: no partitions, disk faults, reboots or recoveries.
The script kills `finalize` when it prints a step, so the command may have got further by then. The simulator's seeds and the test of the directories stop between the steps.
