# The last check of the promises

A checker who wrote none of the store ran this on a release build of `d88c33b3`. Another made [a second pass](#the-second-pass) on `bd1bd5e6`, and a third made [a partial one](#the-third-pass) after further fixes. A fourth [repeated the stories](#the-fourth-pass) before the very last fix. [docs/promises.md](../docs/promises.md#verdicts) has the verdicts.
In the first pass, no run lost a write or gave a wrong answer, except the two stories of bug 17, which must. The stories shared 32 cores with the tortures and the whole test suite, at a load of 260 to 620, so they say little about waits.

## Promises that changed

| Id | Old text | New text |
|---|---|---|
| D20 | A range with no majority is refused cleanly, in about two seconds: its writes are not left in doubt. | The same, and then: If its disks hang, only the writes of the first two seconds are, and later ones are refused within their timeouts. |
| D100 | A group that has lost a write refuses each running client or proxy that saw it, and raises an alert. | The same, and then: Any group to which the key has moved refuses them too, within the limits of receipts. |
| D137 | None | A receipt that a caller invents gets no other caller refused. |

Their new stories are `overdue-commits`, `rolled-back-and-moved` and `invented-receipts`. The last also held on a build from before the fixes of bugs 300 and 301, so it is no test of those.

## The runs

The seed was 99100000, and 99100001 for the second torture.

| Run | Size | Result |
|---|---|---|
| Seeds | 5,300 of the 10,000 that were planned: 99100000..99103900, 99104000..99104100 and 99105400..99106700 | Three failed. Other batches were stopped to make room, one of them after a fourth failure. Batches of 100 do not demand that every dangerous moment is reached |
| Seeds of the seven kinds | 200 each | Passed |
| Torture | 20 minutes, 8.2 million answers, 204 faults | Passed |
| Torture with TLS, two proxies, three shards and the parcel index | 20 minutes, 6.5 million answers, 202 faults and 717 of proxies | Passed. Of its standard workload 37% failed, against 9% in the plain run |
| `tools/release/rolling-upgrade` from `53923e61` | With TLS and without | Passed |
| Every story but `thousand` | 132 stories, 1,401,645 operations, 1,875 faults | 112 held, both harms were reported, two are bug 17, and 16 are below |
| Stories with three shards | 35 stories, 715,508 operations, 703 faults | 30 held, and five are below |
| `thousand` | | Not run, for want of time |

## The seeds

| Seed | What happened | Verdict |
|---|---|---|
| 99102092 | A group never served again, although all its machines were back | Bug 302 |
| 99102634 | Of two electors, one ran on a copy without its watermark and the other died. `status` advised a fork, which that seed's operator may not make | A case of the fault model, which the judge does not know |
| 99101369 | Four runs of `status` each said that some group was electing, and three different groups were named. The simulator lets a step of the workload pass between two machines' answers, so a census of 27 took two seconds, in which about three leads were handed over | Probably the simulator's fault |
| 99104321 | A put waited 1.2 s beside a hung store, and ended as `FORGOTTEN`. Sessions last 600 ms in that seed, and ten minutes in the product | The judge's fault |

These causes come from reading the traces. No judge was changed, so the seeds still fail, and are not in `failed-seeds.txt`.

## Bug 302

Group 5 has three voters and a learner, and its leader has logged the learner's promotion. Two voters and the learner then lose power. The learner returns with its data, but with no watermark that speaks for this group.
Since one log names it as a voter, it counts as a voter that may have forgotten. The two rebooted voters may then be images, so they wait for `vouch`.

The learner had lost power once before, soon after it joined, and the second cut came at the moment when it was proven by the others' word. `Rejoin::poll` waits for a sync before it announces a proof only if the replica is known to have lost data.
It should probably wait whenever no watermark fits. We did not try that, since the bug loses nothing and there was no time to test a change to the proofs. Nor did we run the `vouch`.
The test is the seed itself, so another change to the protocol may hide the bug from it.

## Bug 303

In `overdue-commits`, 36 puts are made three seconds after two disks have hung. In three runs on this commit, 8, 2 and 1 of them ended as unknown. On slightly earlier builds 3 did, and none in a run on a quieter computer.
All had timeouts of one or two seconds, and none of five. Such a write is answered `BUSY` in its last second, and the client tries again. We think that a last attempt is still unanswered at the deadline, but have not traced one.

## The other stories

Seven stories, among them `overdue-commits`, were run once more with the same seed and one shard, as the load fell.

| Stories | What happened | The second run |
|---|---|---|
| `proxies`, `proxies-tls`, `python`, `python-async`, `upgrade` and `zones`; with shards, `upgrade-tls` and `one-fault` | One to three requests in each waited over five seconds, one of them for 20 s | None |
| `upgrade-tls` | A node that still ran `53923e61` panicked, by [a fault that this release has fixed](damaged-tls-record.md) | None |
| `moved-hosts` | A proxy that was cut off did not answer a call for no cluster with status 9. Nothing was stored. The story did not keep the answer, and now does, so the cause is unknown | Held |
| `edges`, `split-storm`, `range-deletes`, and `dead-parents` with shards and without | Too few edges moved, leaves split or ranges spread for the story to go on | Held |
| `parcels-in-motion` | Too few lookups were whole | None |
| `interrupted-copies` | A recovery of 120 MB did not end in 150 s. Scanning the same records had taken 110 s. The story had held at `a5c18fe1` | None |
| `lost-files` | The story's own `rm` failed at a folder | Held, once mended |
| `split-storm` with shards | It expected 9 copies, and each of the 27 shards has one | Not with shards |

## Replaced tests

- `lost-files` now removes folders as well as files.
- `split-storm` now demands a copy for each shard. With one shard that is what it demanded before.

## The second pass

It began on `00aa0538` with the seed 99200000. That found bug 304, so it began again on the fix, `bd1bd5e6`, with the seed 99300000. Both were release builds, and no judge was changed.
The load on the 32 cores was mostly 70 to 170, and up to 400 while other tests ran beside the first stories of `bd1bd5e6`.

| Run | `00aa0538` | `bd1bd5e6` |
|---|---|---|
| Seeds | 5,000 had ended when they were stopped: 99200000..99204800 and 99204900..99205100. Two failed | All 10,000, with 33.7 million operations and 1.5 million faults. One failed |
| Seeds of the seven kinds, 200 each | One failed, by bug 304 | Passed, as did 900 more of the kind `feed` |
| Torture | Stopped after 14 minutes, with no verdict | Passed: 20 minutes, 8.2 million answers, 239 faults. Of its standard workload 6% failed |
| Torture with TLS, two proxies, three shards and the parcel index | The same | Passed: 20 minutes, 7.5 million answers, 251 faults and 751 of proxies. Of its standard workload 18% failed |
| `tools/release/rolling-upgrade` from `53923e61`, with TLS and without | Passed | Passed |
| Stories | All 132 but `thousand`: 3,178,696 operations, 2,152 faults. 127 held, both harms were reported, two are bug 17, and `moved-hosts` failed | The 32 longest and 18 short ones: 930,920 operations, 743 faults. 46 held, both harms were reported, one is bug 17, and `edges` could not finish. The others were left out to make room for the seeds |
| Stories with three shards | Stopped before any had ended | All 35 held: 1,240,885 operations, 778 faults |
| `thousand` | Not run | Held: 1,000 nodes, 16,155 operations, 53 faults |

The stories that were in doubt after the first pass held, except `moved-hosts` and one run of `edges`. `overdue-commits` held on both commits, but nothing has fixed bug 303.

| Failure | What happened | Verdict |
|---|---|---|
| Seed 99200132 of the kind `feed` | A healed cluster counted 244 records as 245 | Bug 304, fixed |
| Seed 99203073 | A machine passed its restart check on an old list of seven electors. Of the four that answered, one was rolled back, and the machine itself had been removed while it was silent | A case of the fault model, which counts those as two rollbacks. The judge counts a removed machine only if its own roster has it in every list, and this one seems to have lost power before that |
| Seed 99205019 | A put waited 0.9 s beside a hung store, and ended as `FORGOTTEN`. Sessions last 600 ms in that seed | The judge's fault, as with 99104321 |
| Seed 99308327 | Three groups with no records never served again. One voter's disk had been wiped, and a newcomer, whose promotion was logged, had lost power. It waited for `vouch` | Probably a case of the fault model, which the judge does not know: its operator gives no word in a group that has had two injured disks. It resembles bug 302, but a disk was lost. We did not try the `vouch` |
| `moved-hosts` | `curl` printed nothing for two of four gRPC calls that named no cluster. Nothing was stored | The fault of the story's client: see below |
| `edges` | Only five edges moved at a load of 300, and the story needs 20 | Probably starved. It held on `00aa0538`, and when it was run again at a load of 90, with five times as many operations |

A node refuses a call for no cluster as soon as it has the headers. Sent only those, it gave a whole response and then reset the stream with `NO_ERROR`, as HTTP/2 allows.
`curl` 7.88.1 exited with 92 and printed nothing in 45 of 500 such calls to a healthy node, and in none of 500 that named the cluster. The story does not keep that exit status, so we infer that it met the same race. It needs another client.

### Bug 304

Ten keys were put in one range, and an absent key was deleted there. Scans found ten, and a count said eleven. Nothing was lost.

A leaf that is not in memory estimates its size, and a count trusts the size of one that has a single page. When a segment's layout ended, `finish_layout` added the difference between the true size and the estimate that it had begun with.
In the trace a feed read the whole segment during its layout, and there was no cache. That read had already corrected the estimate, so it was corrected twice.

A segment that has not changed during its layout now takes the layout's size. The seed passes, and `a_segment_that_is_read_during_its_layout_is_counted_exactly` needs no seed.

### A second reading of the changed tests

These are the changes to `crates/sim` and `tools/audit` from `d88c33b3` to `00aa0538`.

| Change | Verdict |
|---|---|
| `await_recovery` | As strict for the seeds of loss, and stricter for the operator, whose wait had no limit |
| `Operator::members_for` uses the last check of the tree | Slightly weaker. The tree is no longer verified before each of the operator's requests, but still every 250 ms and after one fails. With long keys, an overload can be excused by a group that had the key up to 250 ms before the request. No answer is judged differently |
| `lost-files` removes folders too, and `split-storm` demands a copy for each shard | As strict |
| `moved-hosts` keeps the answer, and `failed-seeds.txt` is in another order | The same tests |
| Three new stories, and the tests of bugs 283 and 302 | Additions |

## The third pass

A checker who wrote none of the store ran this on release builds, and changed no judge. Time ran out, so it is much smaller than planned, and nothing ran on the final source.
On `883e7928`, the stories, the torture and the seeds shared twelve cores, on a computer whose load was seen at 170 and at 360. Their seed was 99400000.

| Run | Commit | Size | Result |
|---|---|---|---|
| Every story | `883e7928` | 133 stories, 2,345,000 operations, 2,052 faults | 123 held, both harms were reported, two are bug 17, and six are below |
| `thousand`, among those | `883e7928` | Only 600 nodes, since it had twelve cores. 15,763 operations, 33 faults | Held, which says nothing of B13 |
| Torture with TLS, two proxies, three shards and the parcel index | `883e7928` | 12 minutes, 2.5 million answers, 122 faults and 429 of proxies | Passed. But 76% of its standard workload failed, against 18% in the second pass. We did not show that the crowding was the cause |
| Seeds | `883e7928` | 1,000 of the 10,000 that were planned: 99400000..99401000 | Two failed |
| `tools/release/rolling-upgrade` from `ddb46317` and `53923e61` | `7128165d` | Each with TLS and without | All four passed five stages and failed in the sixth |
| A record of the commands, both Python clients and plain gRPC, directly and through proxies, with an independent judge | `7128165d` | 150 seconds of faults on five nodes of two shards: 455,517 events, 29 faults | Held |
| The six stories below, again with the same seed and less beside them | `7128165d` | 171,259 operations, 159 faults | All held, which does not explain their failures |
| The same torture, with the seed 99500000 | `7128165d` | 3 minutes, 966,331 answers, 38 faults | Passed. Of its standard workload 39% failed |

| Failure | What happened | Verdict |
|---|---|---|
| Seed 99400686 | A replica panicked with "a snapshot amends a segment that is not here" | [Bug 560](bugs/560-snapshot-amends-a-missing-segment.md), since fixed |
| Seed 99400367 | One replica of group 4 was still waiting for the word of both other members when the run ended | [Bug 561](bugs/561-image-from-just-after-a-vouch.md), since fixed in part |
| `upgrade`, `upgrade-tls` and `one-fault` | Two, one and one requests were not served within five seconds. The examples are scans by the command, which succeeded after 12.1, 9.9 and 5.4 s | Perhaps starved |
| The rolling upgrades | After interrupting `finalize`, the script waited a minute for `status` to name no problem. `status` said, truly, that the upgrade was unfinished | The script's fault, since the fix of bug 552. Its change in `d85b7810` was not part of this check |
| `edges` | Only ten edges moved, and the story needs 20 | Perhaps starved, as in both earlier passes |
| `parcels-in-motion` | No entry of the index moved to another group, so the story could not set its trap | Cause unknown |
| `interrupted-copies` | `vouch --accept-loss` on a survivor with 113 MiB did not end in 150 s | Cause unknown. The first pass saw the same under load |

Both seeds pass on `7128165d`. That shows no fix, since any change to the protocol changes what a seed does.

## The fourth pass

A checker who wrote none of the store ran every story once on a release build of `c5a7a6c7`, after which only bug 571 was fixed, with the seed 99600000. No story or judge was changed, and the upgrades began from `ddb46317`.
The stories ran thirteen at a time on sixteen cores. The whole CI shared the computer, and the load on its 32 cores was seen between 76 and 240.

| Run | Size | Result |
|---|---|---|
| Every story but `thousand` | 132 stories, 3,423,619 operations, 2,151 faults, 13 minutes | 128 held, both harms were reported, and two are bug 17 |
| `thousand`, afterwards | 1,000 nodes were asked for, and no operation was made | Could not finish |

- `old-majority-cut-off` and `remains-of-a-running-majority` lost writes and gave stale answers, as they must by bug 17. They broke B3, B4, B16, B18, D54, D55 and D58.
- In `thousand`, `local up` exited with 3 after 31 s, because one node sent no greeting within five seconds. It founded no cluster, and said that it had left no node running.
  The load was about 155, so that node may have been starved. No node's log was kept, so we cannot rule out a fault of the product. The story was not run again, and last held with 1,000 nodes on `bd1bd5e6`.

The six stories that failed in the third pass held. This pass ran no seeds, no torture, no `tools/release/rolling-upgrade` and no stories with `--shards 3`.
