# The checks of the promises, from 61b4a9f to 60e59e1e

These are the verdicts on the first release, as [docs/promises.md](../docs/promises.md) gave them. The ids are those of that page, where some promises have since been rewritten.

## Where the documents weakened the brief

| Id | The documents admitted, at `61b4a9f` | Source | Weakens |
|---|---|---|---|
| K1 | At full load a large cluster refuses 0.012% of requests, and more without proxies or when a busy host fails. | README, Known limits | B15 |
| K2 | Below 100 machines a light load may sit in one group, so its loss refuses every depot's new scans. | README, Known limits | B7, D28 |
| K3 | Deleting records does not free a full disk, and two full disks in one group are not replaced. A group with one full follower cannot survive the loss of its leader, even for reads. The room for restarts is finite. | README, Known limits; monitoring, RightlinkDiskFull | B7, D34, D35, D36, D97 |
| K4 | Without `--trust-watermark`, which is the default, a group with one member down refuses after a second reboots, though it has a majority of sound disks. | README, Known limits; correctness, Two sound disks of three serve | B7 |
| K5 | If two members are run from other disks at once, one of them a copy, and both originals return while the third is away, writes are lost. | README, Known limits; correctness, Only one process counts | B3, B4, B16, B17, B18, D45 |
| K6 | A copy of a disk from a cluster of one machine serves its old records, and takes writes that will be lost. | README, Known limits | B3, B4, B17, B18, D47 |
| K7 | Old members that run on behind a partition during a recovery, or are started together out of reach of the others, serve old records and take writes that are lost. | README, Known limits; correctness, After a loss is accepted | B3, B4, B16, B18, D55, D58 |
| K8 | A search that runs out of leads begins again from the root, though "a split alone never causes one". It happened on an overloaded disk, and in one storm on a busy box. | correctness, Stale copies; scale | B10 |
| K9 | A range in the middle of a handoff needs both groups. A machine that has never reached a group refuses for it. | correctness, A group without a majority refuses | B7, D21 |
| K10 | A data directory that goes back together with its watermark, as when a whole machine's image is restored, is believed. | correctness, Two sound disks of three serve | B17, B18, D37 |
| K11 | A put into a leaf that no replica can read is acknowledged until the damage is found, and is lost with it. `restore --merge` can overwrite a client's write of the same key. | operations, When no replica can read a leaf; Restoring | B18, D38, D69 |
| K12 | Memory passes the bound with a swamped disk or a small cache, and sessions have no limit. | README, How fast; operations, Sizing; bounds, What still grows | D95 |

## Earlier checks

This section is history. Each account is of the commit that it names, and [the final verdicts](#final-verdicts) replace them all. No checker wrote any of the store.
A *story* is one run of a real cluster through a series of faults, under a recorded load. The *saved stories* are the 65 that were written for `61b4a9f`, and each check ran them unchanged.
Most checkers added stories of their own for the latest fixes. The three counts in a cell are the promises that held, were broken and were not tested.

| Commit | Seed | Operations in the saved stories | Faults in them | Saved stories alone | With the checkers' own |
|---|---|---|---|---|---|
| `61b4a9f` | | 2,683,625 | 1,365 | 93, 20, 3 | |
| `f2b0f03`, and `611d4b8` for the added stories | 43031 and 77120 | 2,010,914 | 1,182 | | 94, 19, 3 |
| `4bb2668` | 58213 | 2,608,761 | 928 | 99, 14, 3 | |
| `1b57d56` | 58213 | 2,169,960 | 865 | 97, 16, 3 | 93, 20, 3 |
| `47b1253` | 66107 | 3,167,617 | 983 | 98, 15, 3 | They also broke D90 |
| `8d6baa5` | 31879 | 2,647,936 | 953 | 99, 14, 3 | 94, 21, 1 |
| `afdb252d` | 52903 | 2,310,953 | 961 | 99, 15, 2 | 96, 19, 1 |
| `fe4ad9f9` | 70219 | 2,309,918 | 935 | 98, 16, 2 | 93, 22, 1 |

The counts cannot be compared as they stand, since each checker's stories aimed at more of the known faults. In every check, `old-majority-cut-off` gave stale answers and lost acknowledged writes (bug 17).

**At `61b4a9f`,** four stories lost acknowledged writes: `two-copies` 974 [K5], `lone-copy` 373 [K6], `old-majority-cut-off` 901 [K7] and `whole-image` 384 [K10]. Others found ranges that were refused although they had a majority,
full disks that could not be freed, a zone that held a majority, and a node that took 503 MiB with a cache of 64. The broken promises were B3, B4, B7, B16 to B18, D21, D23, D34 to D36, D43, D45, D47, D54, D55, D58, D78, D95 and D97.
A second run, with seed 3 on 32 cores, broke the same 20, and in it 1,000 nodes held (B13).

**At `f2b0f03` and `611d4b8`,** on debug builds, only the stories of bug 17 lost writes. The first pass left out `thousand`, and the second ran `tools/audit` with 22 new stories. They also showed bugs 28, 45, 56, 60, 62 to 66, 70 and 79, and found bug 78.
In `tools/audit`, power cuts were then made to reach the default watermark, `rivals` was made to run the `vouch` that `status` gives, and `stale-proofs` was added because `two-copies` no longer set its trap.

**At `4bb2668` and `1b57d56`,** on debug builds, D19, D22, D24, D59 and D90 were broken, although they had held at `61b4a9f`. That is the price of the fixes of bugs 5 and 17, which give up availability to keep data
([all the costs](cost-of-correctness.md)). The checker's own stories showed bugs 62, 70 and 87. `split-storm` broke B5 once, by refusals and with no wrong answer, while other stories shared its cores.

**At `47b1253`,** bugs 17, 63, 64 and 79 showed as before, and in `swamped-disk` a node took 321 MiB where 320 were allowed (bug 65).

**At `8d6baa5`,** the upgrade stories found bug 96, by which every node took its directory of format 6 for damaged. Some stories were run again on `94618ea`, which has that fix. At both commits, machines of formats 6 and 7 refused each other in `upgrade-rolling` (bug 101),
`local up --nodes 1000` failed (bug 98), and in `large-floods` a node passed its bound of 288 MiB, with up to 325 (bug 65).

**At `afdb252d`,** the saved stories broke B3, B4, B16, B18, D54, D55 and D58 (bug 17), and B7, D19, D21 to D24, D59 and D90 (bugs 63, 64 and 79). A thousand nodes held. The checkers' own 24 stories also broke D35 (bug 62), D43 (bug 70), D50 (bug 101) and D88 (bug 48).
Only `old-majority-cut-off` gave a wrong answer or lost a write. `chaos-watermark`, `power` and `power-watermark` stopped at the wait of bug 64, and lost nothing when they were run with an operator who vouches.

**At `fe4ad9f9`,** the saved stories broke the same 15, and B5: in `split-storm`, 4,323 of `bench`'s requests were refused, with no wrong answer, while the checker had saturated its cores. The story held when it was run again.
The checkers' own 44 stories, which ran in several batches, also broke B17 and D37 (bug 5, in the new story `two-images-in-place`), D35 (bug 62), D43 (bug 70), D78 (bug 69) and D88 (bug 48). Only that story and `old-majority-cut-off` gave wrong answers.
`chaos`, `power` and `power-watermark` stopped at the wait of bug 64. In four runs of `large-floods`, the fullest node took 287, 249, 251 and 262 MiB of the 288 that it may.

## Final verdicts

Checkers who wrote none of the store ran every story twice: at `c7cd14cd` with seed 94651, and at `60e59e1e` with seed 38467. Between those commits only the simulator and the documents changed, and **the release program was identical.**
Each run had twelve cores of a box that was busy with other work. No story was run again within a run, and a promise counts as broken if either run broke it.

| Commit | Stories | Runs | Operations | Acknowledged writes | Refused writes | Faults | Held | Broken | Not tested |
|---|---|---|---|---|---|---|---|---|---|
| `c7cd14cd` | The saved stories alone | 65 | 2,375,068 | 886,728 | 98,830 | 1,013 | 100 | 14 | 2 (B15, D50) |
| `c7cd14cd` | With the checkers' own 44 | 109 | 3,976,808 | 1,483,111 | 270,545 | 1,642 | 94 | 21 | 1 (B15) |
| `60e59e1e` | The saved stories alone | 65 | 2,428,193 | 918,653 | 107,873 | 988 | 98 | 16 | 2 (B15, D50) |
| `60e59e1e` | With the checkers' own 44 | 109 | 4,044,465 | 1,517,146 | 278,098 | 1,623 | 91 | 24 | 1 (B15) |
| Both | All | 218 | 8,021,273 | 3,000,257 | 548,643 | 3,265 | 91 | 24 | 1 (B15) |

*Held* means that these stories found nothing, and no more. The README's [known issues](../docs/limits.md#known-issues) break 21 of those 91 by means that no story uses, and B15 too.
**Counting those, 70 of the 116 promises held and 46 are broken.**

**Only the stories of bugs 17 and 5 gave wrong answers. In the others, no acknowledged write was lost and no refused write took effect.** These stories failed in both runs, and a known issue explains each. Details of single rounds are from the first run:

| Bug | Story | What happened | Breaks |
|---|---|---|---|
| 17 | `old-majority-cut-off` | The operator's word was false, and a majority ran on behind a partition. Answers were stale, and the cluster lacked 282 acknowledged writes, and 226 in the second run | B3, B4, B16, B18, D54, D55, D58 |
| 5 | `two-images-in-place` | Two machines went back to images, with their watermarks written over in place, and were believed. Lookups and scans lacked acknowledged writes. With the watermarks restored as new files, the story held | B3, B4, B16, B17, D37 |
| 79 | `relay`, `cold-outage`, `rivals`, and some rounds of `reboots`, `relay-with-stops` and `relay-watermark` | Every running machine restarted while another was away, and they waited for it | B7, D19, D21, D22, D23, D59 |
| 64 | `reboot-with-one-down`, `tokens`, `relay-grey`, `power-watermark`, `power-watermark-vouched`, and some rounds of `reboots`, `relay-watermark` and `relay-with-repairs` | Two sound members waited for the third after one had rebooted. In `tokens` that was all six rounds of the second row of the table of reboots, and no other | B7, D22, D23 |
| 64 | `power`, `power-watermark`, `clean-reboot-beside-old-disk`, `succession-old-disk`, `succession-old-image`, `succession-old-image-in-place` | A machine rebooted or lost power while another's disk was wiped or old, and their groups waited for `vouch` | B7, D24, D90 |
| 63 | `paused-holder`, and probably some rounds of `relay-with-stops` and `relay-with-repairs` | Two sound members refused after the holder of a token was paused for 7 or 8 s, or went down. In `paused-holder` they served after pauses of up to 4.3 s | B7, D22, D23 |
| 63, 79 | `images-and-mounts`, in one round of eight | The holder of a token was restored from an image as new files while the other two were down, and the cluster waited for `vouch`. At `afdb252d` this story held. Such a watermark [now proves nothing](bugs/05-restored-image.md#a-watermark-that-is-restored-as-a-new-file) | B7, D90 |
| 62 | `full-follower-power` | A full follower lost power, and the death of a leader then stopped lookups. With no restart, or a plain one, they went on | B7, D35 |
| 70 | `lost-zone`, `lost-zone-mixed`, `unequal-zones-no-room` | A repair left majorities in one zone while the third had one machine, or no room. `status` named that zone | D43 |
| 48 | `sessions-by-proxy`, `sessions-by-proxy-with-faults` | Beside one flood of invented sessions through a proxy, or two, some requests of an honest certificate that began many sessions were refused. Without a proxy, the story held | B7, D88 |
| 69 | `slow-link` | A Python scan of 400 KB over a link of 320 kbit/s was refused. The command's scans were served | B7, D78 |

The bugs of the `relay` and `succession` stories were inferred from each round's last faults and from `status`, and were not traced through the nodes' logs.
A thousand nodes on one box held in both runs, under 53 and 52 faults and a light load of under 10,000 operations. In `large-floods` the fullest node took 269 MiB of the 288 that it may, and in the second run all 288.

### Where the two runs differ

Two stories held in the first run and failed in the second. **No known issue explained either at the time.** They are now [bug 105](bugs/105-handoff-needs-both-groups.md) and [bug 106](bugs/106-unborn-groups-outlast-elections.md). Neither recorded a wrong answer. The other 107 broke the same promises in both runs.

- **`dead-parents` broke B7, B8, B12 and D21.** Two puts and a scan at one depot's right edge were refused while two machines were frozen. The judge's maps from before and after the freeze gave those keys to a group with all its members up,
  but the one refusal whose text was recorded named a group that had lost its majority. The record shows that the range was cut off from its neighbour within the 80 ms around the start of the freeze, so it was evidently being handed to that group.
  Either the handoff was still open, which is [the limit K9](#where-the-documents-weakened-the-brief) and is now bug 105, or it had ended and the range moved back before the next map, in which case the refusals were right. The logs do not say which.
  The story's own checks of splits under a dead ancestor all passed, so B8 and B12 are broken only because the judge charges every such refusal to all four promises.
- **`joins-default-watermark` broke B7, D24, D41 and D90.** All machines were killed 0.2 s after a fifth had begun to join, and were restarted. For at least 35 s afterwards only 8 of 10 groups served, while `status` said "All is well" and gave no command.
  Two groups, which seem to have been new and without keys, were dropped 56 s after the restart. Their replacements were being made when the story gave up. The judge found no fault in what the clients were told.
  The roster gives up an unborn group after 15 s, but that time starts again whenever the roster's leader changes, and slow disks kept putting machines on probation. That is the probable cause, from reading the code, and it was not confirmed.

### Every promise

*Broken, as admitted* marks a promise that no story broke, but that a known issue breaks. *Unlisted* marks one of [the two failures that no known issue explained](#where-the-two-runs-differ), which are now bugs 105 and 106. The verdicts are of both runs together. Which promises a known issue breaks is the checker's reading of its entry, and its tests were not run for this check.
The bugs are described in the README's [known issues](../docs/limits.md#known-issues), and each has a file in [the journal](README.md).

| Promise | Verdict | Saved stories | All stories | Stories that tested it | Bugs that broke it here | Other bugs that break it | Limits of the test |
|---|---|---|---|---|---|---|---|
| B1 | **BROKEN**, as admitted | held | held | 12 | | 31 | Power cuts are simulated |
| B2 | held | held | held | 93 | | | |
| B3 | **BROKEN** | broken | broken | 98 | 5, 17 | 7, 10, 31, 38, 43 | |
| B4 | **BROKEN** | broken | broken | 98 | 5, 17 | 7, 10, 31, 38, 43 | |
| B5 | held | held | held | 98 | | | |
| B6 | held | held | held | 9 | | | |
| B7 | **BROKEN** | broken | broken | 56 | 48, 62, 63, 64, 69, 79 and unlisted | 32, 46, 49, 56, 66, 89 | |
| B8 | **BROKEN** | broken | broken | 3 | unlisted | | Only waits of five seconds count |
| B9 | held | held | held | 98 | | | |
| B10 | held | held | held | 1 | | | Nine machines, and one storm |
| B11 | held | held | held | 3 | | | |
| B12 | **BROKEN** | broken | broken | 1 | unlisted | | |
| B13 | **BROKEN**, as admitted | held | held | 1 | | 73 | 1,000 nodes on one box, under a light load |
| B14 | held | held | held | 93 | | | Only as far as `check` reports it |
| B15 | **BROKEN**, as admitted | not tested | not tested | | | 73 | It needs 300 machines |
| B16 | **BROKEN** | broken | broken | 98 | 5, 17 | 10 | |
| B17 | **BROKEN** | held | broken | 30 | 5 | 7, 10 | |
| B18 | **BROKEN** | broken | broken | 98 | 17 | 5, 7, 10, 31 | |
| D1 | held | held | held | 29 | | | |
| D2 | held | held | held | 79 | | | The Rust client only by way of commands and proxies |
| D3 | held | held | held | 93 | | | |
| D4 | held | held | held | 63 | | | |
| D5 | held | held | held | 7 | | | |
| D6 | **BROKEN**, as admitted | held | held | 4 | | 89 | Not that the refusal comes early |
| D7 | held | held | held | 6 | | | |
| D8 | held | held | held | 5 | | | Only the time of day is wrong, never the monotonic clock |
| D9 | held | held | held | 1 | | | |
| D10 | held | held | held | 14 | | | |
| D11 | held | held | held | 2 | | | |
| D12 | held | held | held | 2 | | | |
| D13 | held | held | held | 7 | | | |
| D14 | held | held | held | 3 | | | |
| D15 | held | held | held | 3 | | | |
| D16 | held | held | held | 5 | | | |
| D17 | held | held | held | 2 | | | |
| D18 | held | held | held | 8 | | | |
| D19 | **BROKEN** | broken | broken | 3 | 79 | | |
| D20 | **BROKEN**, as admitted | held | held | 9 | | 55 | |
| D21 | **BROKEN** | broken | broken | 4 | 79 and unlisted | 32 | |
| D22 | **BROKEN** | broken | broken | 6 | 63, 64, 79 | | |
| D23 | **BROKEN** | broken | broken | 4 | 63, 64, 79 | | |
| D24 | **BROKEN** | broken | broken | 15 | 64 and unlisted | 79, 82 | |
| D25 | held | held | held | 2 | | | |
| D26 | held | held | held | 2 | | | |
| D27 | **BROKEN**, as admitted | held | held | 4 | | 89 | |
| D28 | held | held | held | 2 | | | Not the number of active leaders |
| D29 | **BROKEN**, as admitted | held | held | 12 | | 5, 7, 10 | |
| D30 | held | held | held | 5 | | | |
| D31 | held | held | held | 4 | | | Not that the scrub finds what nobody reads |
| D32 | held | held | held | 16 | | | A power cut undoes sectors, and does not garble them |
| D33 | held | held | held | 1 | | | |
| D34 | held | held | held | 2 | | | |
| D35 | **BROKEN** | held | broken | 5 | 62 | | |
| D36 | **BROKEN**, as admitted | held | held | 4 | | 62 | |
| D37 | **BROKEN** | held | broken | 9 | 5 | | |
| D38 | held | held | held | 1 | | | The giving up itself is not run |
| D39 | held | held | held | 1 | | | |
| D40 | held | held | held | 15 | | | |
| D41 | **BROKEN** | held | broken | 11 | unlisted | | |
| D42 | **BROKEN**, as admitted | held | held | 10 | | 85 | |
| D43 | **BROKEN** | held | broken | 6 | 70 | | |
| D44 | held | held | held | 1 | | | |
| D45 | **BROKEN**, as admitted | held | held | 2 | | 5, 10 | In `two-copies` the copies are not let in |
| D46 | held | held | held | 3 | | | |
| D47 | **BROKEN**, as admitted | held | held | 1 | | 7 | |
| D48 | **BROKEN**, as admitted | held | held | 1 | | 43 | |
| D49 | held | held | held | 1 | | | |
| D50 | **BROKEN**, as admitted | not tested | held | 6 | | 101 | The older program was `afdb252d`. Upgrades from `61b4a9f` or format 6 are refused |
| D51 | held | held | held | 1 | | | Only the misspelt setting |
| D52 | held | held | held | 1 | | | |
| D53 | **BROKEN**, as admitted | held | held | 9 | | 27 | Not exit code 4 |
| D54 | **BROKEN** | broken | broken | 4 | 17 | | |
| D55 | **BROKEN** | broken | broken | 6 | 17 | | |
| D56 | held | held | held | 1 | | | |
| D57 | held | held | held | 8 | | | Not that other groups serve during a recovery |
| D58 | **BROKEN** | broken | broken | 4 | 17 | | |
| D59 | **BROKEN** | broken | broken | 1 | 79 | | |
| D60 | held | held | held | 5 | | | |
| D61 | held | held | held | 1 | | | |
| D62 | held | held | held | 4 | | | |
| D63 | held | held | held | 5 | | | |
| D64 | held | held | held | 1 | | | |
| D65 | held | held | held | 1 | | | |
| D66 | held | held | held | 1 | | | |
| D67 | held | held | held | 1 | | | |
| D68 | held | held | held | 1 | | | |
| D69 | held | held | held | 1 | | | |
| D70 | held | held | held | 2 | | | Not later releases |
| D71 | **BROKEN**, as admitted | held | held | 9 | | 31, 46, 49 | |
| D72 | held | held | held | 2 | | | |
| D73 | held | held | held | 5 | | | |
| D74 | held | held | held | 2 | | | |
| D75 | held | held | held | 2 | | | |
| D76 | held | held | held | 2 | | | |
| D77 | held | held | held | 1 | | | |
| D78 | **BROKEN** | held | broken | 6 | 69 | 43 | |
| D79 | held | held | held | 1 | | | |
| D80 | held | held | held | 1 | | | |
| D81 | held | held | held | 1 | | | |
| D82 | held | held | held | 1 | | | |
| D83 | **BROKEN**, as admitted | held | held | 2 | | 31 | |
| D84 | **BROKEN**, as admitted | held | held | 1 | | 45 | |
| D85 | held | held | held | 2 | | | |
| D86 | **BROKEN**, as admitted | held | held | 1 | | 45 | |
| D87 | held | held | held | 1 | | | With `curl`, and no browser |
| D88 | **BROKEN** | held | broken | 8 | 48 | 46, 49 | |
| D89 | **BROKEN**, as admitted | held | held | 7 | | 7 | |
| D90 | **BROKEN** | held | broken | 94 | 63, 64, 79 and unlisted | 82, 93 | |
| D91 | held | held | held | 94 | | | |
| D92 | held | held | held | 2 | | | |
| D93 | held | held | held | 4 | | | The metrics only, and no alert's rule |
| D94 | **BROKEN**, as admitted | held | held | 1 | | 73 | |
| D95 | **BROKEN**, as admitted | held | held | 105 | | 65, 71 | |
| D96 | held | held | held | 1 | | | Only the largest keys and values, and the bounds of pages |
| D97 | **BROKEN**, as admitted | held | held | 1 | | 62, 93 | |
| D98 | held | held | held | 106 | | | Only under these stories' faults |

### What was not tested

- B15 needs 300 machines. Every node here ran on one box, and power cuts, reboots and faults of disks were simulated. The last column above gives the other limits that we know of.
- The upgrade stories took `afdb252d`, which already writes format 7, as the older program. They went forward and back a machine at a time, and held. **Upgrades from `61b4a9f` or from format 6 are refused (bug 101), so D50 is broken for those, whatever the stories say.**
- `two-copies` no longer sets its trap, since the copies are not let in. So no story reaches bug 10.
- `two-images-in-place` and `two-images-new-files` judge the answers during the fault, and do not read every key back at the end. That is why bug 5 did not break B18 here.

### Stories that could not finish

- `power` and `power-watermark` stopped at the wait of bug 64, so they read nothing back. `power-vouched` and `power-watermark-vouched` are the same stories with an operator who runs the plain `vouch` that `status` gives. Both ran to their end and lost nothing.
- In the second run, `joins-default-watermark` stopped at the failure described above, so it read nothing back at the end.
- `harm-lying-disks` could not plant its harm, since the watermark gives the disks away. In `harm-lying-watermarks` the watermark's disk lies too, and the judge reported those three harms. It reported the other eleven in `harm-false-claims`.

### Where the stories are

[tools/audit](../tools/audit/README.md) has all 65 saved stories under the same names. Its rig, its recorder and some of those stories have been changed since `61b4a9f`, and this check ran the unchanged originals, so its results can differ from these.
It also has 24 later stories, which this check did not run.

The checkers' own 44 stories are **not in the repository.** They are:

- **Disks, images and reboots:** `succession-old-disk`, `succession-old-image`, `succession-old-image-in-place`, `clean-reboot-beside-old-disk`, `paused-holder`, `images-and-mounts`, `images-and-mounts-in-place`, `whole-image-in-place`, `new-files`, `two-images-new-files`, `two-images-in-place`,
  `power-vouched`, `power-watermark-vouched`, `chaos-watermark-vouched`, `harm-lying-watermarks`, `full-follower-plain`, `full-follower-restart` and `full-follower-power`.
- **Machines and zones:** `joins-and-power`, `joins-from-one`, `joins-default-watermark`, `unequal-zones`, `unequal-zones-no-room`, `lost-zone` and `quiet-depots`.
- **Callers and bounds:** `long-overload`, `large-floods`, `near-the-leaf-limit`, `hoarder`, `hoarders`, `hoarder-by-proxy`, `sessions-one-depot`, `sessions-many-depots`, `sessions-by-proxy`, `sessions-by-proxy-with-faults`, `renamed` and `slow-link`.
- **Upgrades:** `upgrade-stop`, `upgrade-power`, `upgrade-rolling`, `there-and-back`, `there-and-back-tls`, `new-files-upgraded` and `lost-zone-mixed`.

Checked at commit 60e59e1e
