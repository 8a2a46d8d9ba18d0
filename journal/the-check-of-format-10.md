# The check of format 10

A checker who wrote none of the store ran this on `80153f6c`. [docs/promises.md](../docs/promises.md#verdicts) has the verdicts, and [an earlier entry](earlier-verdicts.md) those that they replace.
The program was the packaged one of `504552f6`, whose source is the same outside the simulator. The simulator, torture's driver and the libraries were release builds of `80153f6c`.

Earlier checks shared their computer, and could not tell its faults from the store's. Here nothing else ran but one small build, and each part had cores of its own among 32.

| Part | Cores | Time | Result |
|---|---|---|---|
| `thousand` | All | 80 s | Held, with 1,000 nodes, 15,982 operations and 53 faults. Only 26 groups had keys |
| The other 150 stories, seed 88300000 | 14 | 13 min | 5,738,783 operations and 3,416 faults. 145 held, both harms were reported, two stage a case of the fault model, and `remains` failed |
| Torture with `--secure --proxies 2 --shards 2 --parcel-index` | 3 | 20 min | Every promise held, through 264 faults of nodes and 744 of proxies. **62% of the standard workload failed,** on cores that were nearly full |
| The same | 10 | 5 min | Held, and 4.8% failed |
| `tests/sites/run` | 3, with the next two rows | 8 min | All 18 cases held, and the record again with SeaweedFS. The records had 162,000 calls and 12 cut-overs |
| 19 outside reproductions of earlier faults, and their controls | The three of speed had all | 6 min | All 38 passed, and none needed a change |
| The examples of the README and the guide of `49cb1986` | | 5 s | Passed with the new program. The guide's also did with the old command, and with either Python package |
| Seeds 88300000..88310000 | 12, then 26 to 29 | 26 min | 40.4 million operations and 1.7 million faults. 12 failed |
| Ten special kinds, seeds 88400000..88400150 | 6 | 6 min | 3 of 1,500 failed |
| 27 stories with `--shards 3` | 16 | 4 min | All held, with 1.1 million operations |

The rolling upgrade under load, both upgrades in two steps and the backup of every release passed in CI on `28a18679`, with a debug build of the same source. We read those logs, and did not run them again.

## The order of merges

`remains` lacked 57 acknowledged keys at its end. It has two recoveries, saves the remains of both, and merges each with `--doubtful replace`, in whatever order a set gave.
The earlier remains bring back what the first recovery lost. The later ones lack those keys, and are further on than their survivor, so `replace` removes them again.

| Order | Runs | Result |
|---|---|---|
| The latest first, as the manual says | 3, one of them in motion | Held |
| The earliest first | 7 | Six lacked 29 to 57 keys. In the three that we examined, every one was in `replaced-ID` |

So the story was wrong, and [now follows the manual](replaced-tests.md#the-story-remains-replaces-from-the-latest-backup-first). But the slip is an easy one. Remains are dated when they are saved, so they do not show which is the later, and the first list of keys in doubt does not have those that an earlier `replace` then adds. The runbook now warns of it.

## The seeds

These causes come from reading the traces, and no fix has confirmed them. Only the seeds of bug 661 are in a test.

| Seed | It said | Why |
|---|---|---|
| 88300649, 88304880, 88306515 | A drain does not end, or a group stays refused | [Bug 661](bugs/661-stalls-after-twins.md) |
| 88300885 | A group stays refused | It fits [bug 567](bugs/567-lagging-member-taken-for-another-history.md): one member lagged since a `vouch`, and another returned on an old disk |
| 88305113 | A write that was given up took effect after a later one | The cluster had one machine, which was suspended in such a way that no clock counted it. That is [the fault model's case](../docs/fault-model.md#every-clock-stands-still), and the judge does not excuse it |
| 88305111 | Six copies are stale | The store. [An empty leaf moves without end](#two-faults-without-a-test) |
| `clear` 88400148 | A put to a healthy leaf had no answer in 5 s | The store. [A leader fills its slow link with copies of one append](#two-faults-without-a-test) |
| 88301256, 88301905 | A false alarm that the audit trail is being copied | Probably the judge, which asked about a second after a machine had returned, and does not wait for the trail |
| 88301396 | A put was refused for a full disk | Probably the judge, which wrote 6 ms after the disk was freed |
| 88302102 | Filling a leaf was refused as an overload | Probably the judge, in a cluster with no cache that applies one entry at a time |
| 88302937 | A snapshot was too old for no cause | The judge. The snapshot covered only a table, and the scan was of the default one |
| 88307508, `shard` 88400056, `fill` 88400045 | The advice of `status` does not mend a group | Probably the simulated operator, who gave up before the minute for which the group waits for its witnesses. `status` also named the `vouch` that ends the wait. We read only the first one's trace |

So about one new seed in 800 fails. A larger batch will find more, and the judge's own faults hide among the store's.

### Two faults without a test

We let both seeds go on after their failures, with [a patch](patches/steps-after-a-failed-seed.patch). Neither lost a record or gave a wrong answer, and `status` listed no problem in either. We tried no fix, and ran neither with the default limits.

**An empty leaf moves without end (88305111).** The leaf lies between two partitions of a table. Group 1 adopts it from group 13, and merges it into its left neighbour. Within about 50 ms it cuts the leaf off again at the same key, which is the end of a partition, and hands it back.
That happened 108 times in five more minutes without load. Reading every replica takes the judge 3 s, so it never saw a settled tree. Group 1's leader offered cold runs all the while, and with moves held the cluster settled. All 422 records were read back, with or without the hold.
From the code, the likely cause is `Run::of_whole_partitions`. If the partitions at a run's ends do not fit, it leaves them out, and it offers what remains even if that has no record. The seed's runs have 1,500 bytes, and the default is 2 MiB.
The judge had held moves, but its last power cut ended the hold. We first suspected a slow cluster, since this one applies one entry at a time.

**A leader fills its slow link with copies of one append (`clear` 88400148).** m6 led group 13 and could send 1 MiB/s. One entry of 132 KB was larger than the seed's frames of 128,000 bytes, so its append went as a stream.
Later appends overtook it and were rejected, and the leader sent it again, each time as a new stream. The follower m4 saw 17 such streams begin, and none end. The other follower got that entry, and the next large append met the same fate.
m6 queued up to 2.2 MB/s, its link's backlog reached 3 s, and the group's commit index stood at 342 for the last four seconds. m6 had gone on probation at 12.4 s, but kept this lead.
The link stayed slow, and two seconds after the workload had ended, a get from that leaf took 11 ms. Once the link was mended, all 193 records were read back.
The default limits are 256 KiB for an entry and 1 MiB for a frame, so such an append should need no stream there. We did not check whether any entry can pass a frame.

## The rehearsal

It ran an hour earlier, on debug builds of `1b994c14` and release builds of later commits, on eight cores of a computer whose load reached 350.

- Most stories had not run since format 9, and none had gone stale. Three could not set their cases up until the load had fallen. With `--shards 4`, `stalled-group` could not either, probably because its idle machines write nothing that could hang.
- The control of the reproduction of a returning node had an answer of 528 ms. On the idle computer its slowest took 17.
- Two of about 3,200 seeds failed. One is [bug 660](bugs/660-chores-outrun-a-slow-group.md), and the other was the judge's fault.
- The 18 cases of the standby also held with three shards a node and an encrypted backup.

It added the promises D146 to D148, and `--complete-to` to D143. No other promise was reworded. These stories are new, and stage what only its author had tried. None found a fault, and none has been tried against a planted one.

| Story | What it does |
|---|---|
| `all-clients` | Records Rust, both Python clients, Go, Java, gRPC and the command on the same keys, with TLS, shards and proxies |
| `recoveries-by-wrong-clocks`, `finalize-by-wrong-clocks` | Sets all clocks but one wrong, by up to a day. The command must refuse, and is killed once when it is run again. Revisions must rise, and nothing may expire early |
| `fair-shares` | One certificate floods three machines on one core, and another's clients must be served |
| `filters` | Holds scans, counts, snapshots, backups and Parquet against a model |
| `may-reboot`, `complete-feeds` | Takes each at its word while machines fail |
| `parcels` | Now also holds a stale lookup to the time that it states |

The shards' turns at the log were read, and then met power cuts and slow, hung and failing disks in the stories with shards. No story hangs the log of one shard alone.
