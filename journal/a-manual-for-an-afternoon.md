# A manual for an afternoon

## The problem

At `1b994c14` the guide, the recipes, operations, the runbook, security, the standby and the fault model had 19,545 words. A trial found that they read like a contract: rare cases interrupted the common ones, and mechanisms came before what a user sees. [The last rewrite](the-manual.md) had saved room by dropping examples, which made that worse.

## The options

| Option | Verdict |
|---|---|
| Move the rare cases to the reference | Not tried. The manual would be as long |
| Turn more prose into tables | It helped only for who is trusted after a revocation. Most lists have no common columns |
| Lead with the example, and leave out what the help, the limits or the command's own output says | Chosen |

The seven pages now have under 15,700 words, with every example and heading, and a seventh recipe. The fault model lost a third. Each of its cases had three fixed parts, and the two runs that cannot be told apart are now a clause of the case itself.

The first draft was 200 words shorter. A reading against the old pages put back some thirty facts, among them those behind D71, D114 and D163, and mended a sentence that had become wrong about which roles have every table.
A script compared the flags with the help, and the runbook with `deploy/alerts.yml`. The runbook had lacked `StandbyBehind`, and had woken someone for `ReceiptUnknown`, which is only a ticket.

## Where each fact went

To read an old page, run `git show 1b994c14:docs/PAGE`.

| Page | Cut | It stands in |
|---|---|---|
| guide | `17` as a bound; a gap's exit code; `rewind` leaving keys that change; `--backup` with `--at`; `system.parcels`; the groups that a stale lookup needs; `--cluster-id`; `--trial` | The help |
| | 16 tests; 512 KiB; partitions over 2 MiB | limits |
| | A gRPC write's deadline; `DATA_LOSS`; a table's name in each call; a range's end in a table | protocol |
| | The calls' names in Rust and gRPC; `complete_to`; `ConditionFailed.key`; cancelling in Go and Java | The libraries' comments, and `store.proto` |
| | Python's `atomic`; storing an empty update's cursor | recipes |
| | Who may open and release a snapshot; each step's right | security |
| | Retention's check of clocks; binary keys | fault-model |
| | What needs the roster's group | runbook, under `RosterStopped` and `ExpiryStopped` |
| | `import`'s counts of replaced and skipped lines | Its output |
| operations | The cgroup's limit; `--advertise`; what `--gather` is; one place for all shares; a purge's `--wait`; `--shut-out-callers` | The help |
| | The memory for thirty days | limits, as 300 MB for each TB |
| | What CI installs | testing |
| | The loop of reboots | recipes |
| | Deletes before the first increment after `finalize` | The changelog |
| | Revoking at a restore | security |
| runbook | What `remains --save` does; a fork's `--trust-clock` | The help |
| | A recovery during an upgrade | operations |
| | The hour that `RolledBack` lasts | metrics |
| | Which writes can be in doubt | fault-model |
| security | `--valid-for`; `cert revoked` and `reinstate`; the refusal of a smaller role | The help |
| | Readiness and the audit trail | metrics |
| | Old backups' lack of revoked names | operations |
| standby | `--share`; what `--refill` writes | The help |
| | The alert | runbook |
| fault-model | What happens to a returning member's last entries; when a recovery needs a clock | identity, in the design |

A newcomer then followed the old guide. The new one names what its examples need, and how Go uses a clone. The waits after an unknown write moved from its promises to the fault model.

These details still hold, but ask nothing of a user, and are now only here and in the code:

- A timeout goes by whichever of a computer's two clocks has moved further. A table's view shares its client's connections, and a forked child gets its own.
- A variable whose name resembles no setting is ignored. Shards have equal parts of the cache, and borrow what is unused. Busy leaders change as disks fill.
- A backup that meets a prune begins again, and an increment fails if a file is missing. `--follow` says after 15 s what it waits for. A repeated `restore` finishes the earlier point if the backup has grown and no longer fits.
- A merge lists a key as changed `since the recovery` if the backup ended after the recovery began, or is a machine's remains. No command removes a `replaced-ID` folder, which has the backup's key.
- A plain proxy passes holds on, and an admin's range delete goes around a proxy that may not erase. A new cluster begins with its founders' names revoked.
- Without TLS the trail's author is `(anonymous)`. `audit` joins a delete's steps into one act, and exits with 3 if it reaches no machine that has the trail. A certificate's summary is kept for good.
- A proxy keeps a queue for each party, and a leader a reserve of sessions. At most 8,192 range deletes wait at a leader, and they cut no leaf that is small already.

## The rolling reboot

The recipe's test gives the script an `ssh` that asks the test to kill the node and remove its mark. The node stays down until the script has been refused once, so no step depends on time. Without the question, the test fails at the second host. It passed 12 runs of 12, three at a time on two cores beside twelve busy loops.
