# The check of the standby, the libraries and the other late features

A tester who wrote none of these read the code behind each promise, staged the likeliest ways to break it on real processes, and then recorded clients under random faults.
All runs used debug builds on a crowded computer, so they say nothing of speed. [The verdicts](../docs/promises.md#verdicts) name the commits.

## The standby

`tests/sites/run` has a case for each suspicion, and the case `record` for random faults. Reading found seven faults, and the random runs found none.

| Case | What happened | Cause |
|---|---|---|
| `promotion-wakes-late` | **An acknowledged write was lost.** A planned promotion was frozen just after the old site had retired. Another finished it, the sites changed back, and it woke and promoted the standby beside a running primary | Each change names its turn, but the loop around it read the roster again and tried in the new turn |
| `retention-comes-and-goes` | **300 expired records came back** at a planned cut-over | The standby expired its own, and never saw a retention that was set and lifted between two points |
| `shares` | **A snapshot of the standby was no moment of the primary.** A writer of `a` and then `z` was seen at 117 and 156 | Each share of the backup had a snapshot of its own |
| `late-writes-after-going-back` | `late-writes` failed for good once the old site was a standby, which had erased those writes from it | It went by the generation of the last link, and the old backup runs on |
| `standby-refuses` | A retired site accepted a retention of one second and the drop of a table | Only a standby refused settings |
| `late-deletes` | A key that was deleted and put again was listed as deleted too | The two lists were made apart |
| `store-is-lost` | A standby with a consistent point could never be promoted if the store had gone with the first site | Every promotion began by opening the backup |

Their author fixed all seven, and [the standby's entry](standby.md) has the designs. Each case failed before its fix and holds after it.

The first staging of `promotion-wakes-late` passed. It froze the command before that had heard of the retirement, and the command then rightly gave up. Freezing the standby's nodes for a moment moves the command on to the step that was at fault.

These suspicions were wrong:

- A client's view of a table might reach another table with the same number at the new site. A request names the table too.
- `late-writes` might print a whole leaf after many deletes, and so replace newer values. It printed only the late write after 6,000 deletes.
- A feed's cursor might be accepted at the other site, or skip the refill after going back. It is refused there, and exact here.

### The record

Both sites use TLS and the parcel index, and have tables with atomic writes and with a retention. Clients of the Go library name both sites, a proxy that moves, or one site alone.
Between cut-overs it kills or freezes nodes and followers, kills two nodes at once, runs a follower twice, and cuts off or freezes the bucket.
A cut-over is planned, or forced while the old site is dead, frozen or running on. Most have rival commands that are killed or frozen.

The judge demands that an acknowledged insert is at the last primary, or was made after a forced point and is among the late writes. A refused one is nowhere, no client's key goes back, and each snapshot of either site has an unbroken run of a writer's steps.

Eleven runs finished, with over 450,000 calls and 82 cut-overs, and four of them used SeaweedFS. The longest wait in a planned cut-over with no fault beside it was 2.8 s, of those that we noted.

The judge raised four false alarms or near ones, and each was mended in the judge or its operator:

| Alarm | Why it was wrong |
|---|---|
| Records never expired | The backups of earlier turns had been killed and not released, so their holds did their job. The run now shortens `max-hold`, and the manual says to release them |
| A scan showed half of an atomic write, in two runs | It was a plain scan, which may do so across two pages. In the run that we examined, the tear was at the fence of a leaf. We did not see the pages themselves. The judge now reads at a snapshot, so this record does not test a single page |
| Writes waited 4.6 s at a planned cut-over | The next fault had killed two nodes as the command returned. The run now leaves two seconds between them |
| The old site never became a standby | The run killed its backup before that had told it that its writes were saved. The follower said so |

## Go, Java, filters and Parquet

**Go's `DeleteRange` emptied 17 depots when it was meant for one.** `NewKey` returned nil for an empty parcel or a zero time, and a nil bound is an open end. A range of two minutes was likewise counted as the whole table. It now returns a key that every call refuses.
A call also waited without limit for a frozen sidecar, and a watchdog now ends that.

In 55,000 puts from Go and Java, with the sidecar killed every 1.6 s and about half the calls cancelled or interrupted, no refused write landed and none replaced a later one. No process was left behind. Another 45,000 on `42d38b7a` gave the same.
Empty, longest and overlong keys and values ended as the manual says. Parquet had exactly the records of `scan --hex`, odd keys included, and a backup gave the same bytes.
120 random filters agreed with a model, in scans, counts, snapshots, a backup and a standby, and three narrow roles got no other depot's records.

## Other changes that could lose data

These scripts were not kept.

| Change | What was done | Result |
|---|---|---|
| Setting a replica aside | Two machines of three went back to images and were vouched for. The third returned with the only copies, and in two runs of five was killed three times as it set them aside | The groups served their own history, and `remains` saved every last copy, those of a table too |
| `may-reboot` | 86 questions among nine machines, mostly just after another was killed, frozen or rebooted. The machine was rebooted if the answer was yes | All keys were served after each of the 46 |
| The index's redo log | 56,400 scans were written through 23 kills and stops, 8 of them of all nodes | Each was found, whichever node was left out |
| A full follower's fresh start | 200 MB were imported beside a disk of 160 MB, and 172 were then deleted | **The disk stayed full in four runs of four,** as it did in one run before the change. In one, the follower dropped a replica and freed nothing, and its author has since added a condition against that. No record was lost. This is [bug 62](bugs/62-full-disks.md), whose own case writes by single puts |
| Restores wait for all clocks | Ten restores, each with a true clock and three that were off by four seconds or an hour | Revisions rose, or the restore was refused. Forks, recoveries and `upgrade finalize` were not tried again |
| The audit trail outlives disks | Seven machines were wiped or rolled back 75 times, each as soon as all were ready | All 1,125 acts were kept |

## Torture and the audit

On `42d38b7a`, five minutes of torture with `--secure --parcel-index --proxies 2 --shards 2` and seed 25474 kept every promise, through 62 faults of nodes and 182 of proxies. That includes the dropped table on which [the check before](features-in-pairs.md) had failed.
Half of the standard workload's 1.2 million operations failed during the faults. It had four cores, and we have no run of an earlier commit to compare that with.

On `f1dd422b`, with seed 17970, these stories held: `chaos`, `relay`, `tenants`, `scattered-tenants`, `purges`, `parcels-in-motion`, `whole-image`, `last-copy`, `remains`, `full-follower`, `continued-backups`, `greedy-callers`, `trail` and `merges-after-recoveries`.

The changes of tests are reviewed in [replaced-tests.md](replaced-tests.md#a-reading-of-the-changes-from-b775ad7f-to-42d38b7a).
