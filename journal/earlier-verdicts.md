# Verdicts on earlier commits

This was the end of [docs/promises.md](../docs/promises.md) until the check of format 10 as a whole.

## In the making of format 10

**The latest check is partial.** It ran on debug builds, on four cores of a crowded computer. [The journal](checking-the-standby.md) has the runs. It found seven faults in the standby and one in Go's range deletes, of which two lost data. All eight are fixed, and were tried again.

- On `42d38b7a`, five minutes of torture with TLS, proxies, shards and the parcel index kept every promise. So did the 17 cases of `tests/sites`, and its record of 71,000 calls through 16 cut-overs, with a directory and with SeaweedFS.
- On `f1dd422b`, 14 stories ran, with 193,000 operations under 1,280 faults, and none broke a promise. The logs' commits, the queue of requests, filters and the detection of failures have changed since.

| Verdict | Promises |
|---|---|
| Held on `42d38b7a` | D160 to D169, except for what the last paragraph leaves out |
| Held on `f1dd422b`, within the [fault model](../docs/fault-model.md) and the known issues | B1 to B5, B7, B9, B14, B16 to B18, D1 to D5, D8, D10, D13, D18, D19, D27, D29, D32, D35, D40, D42, D53 to D55, D57 to D60, D62, D65, D68, D69, D81, D88 to D91, D95, D98, D101, D102, D121, D125, D127, D128, D130, D131, D136, D138, D140 to D145 |
| Broken on `f1dd422b` by [bug 62](../docs/limits.md#known-issues) | D97. A follower that an import had filled stayed full after the records were deleted |
| Not tested in this check | All others. [Some](features-in-pairs.md) held on `caba6afc`, and the rest have only the earlier verdicts below |

This check ran no seeds, no upgrade, no old backup, no cluster of over nine machines, and neither Python's client nor Arrow. The standby was not tested at a high rate, so its limits of time held only under a light load.
Nor was it tested with full disks, power cuts, shards, an encrypted backup, `reinstate`, `--drop-before` or a purge.

## Before format 10

Checkers who wrote none of the store ran these on release builds, on a computer that other tests shared. **Only the stories ran on `c5a7a6c7`, after which only bug 571 was fixed.** The other runs are from earlier commits, and several fixes came after them.

- On `c5a7a6c7`, 132 of the 133 stories ran to their end, with 3.4 million operations under 2,151 faults. Only the two stories of bug 17 broke a promise. The story of 1,000 nodes could not start its cluster.
- On `883e7928`, that story held with 600 nodes, and twelve minutes of torture with TLS, proxies and shards passed. Two of 1,000 new seeds failed. Three stories had long waits, and three could not finish. Those six held on both later commits.
- On `7128165d`, three minutes of that torture passed, and so did a record of 150 seconds under faults with another judge.
- On `7128165d`, all four runs of `tools/release/rolling-upgrade` failed in their last stage. The script did not expect `status` to report the `finalize` that it had interrupted. It has since been mended, but this check did not run it again.

The journal has each run and each failure, for [that commit](the-last-check.md#the-fourth-pass) and for [the earlier commits](the-last-check.md#the-third-pass).
These verdicts leave out D138 to D145 and D160 to D169. Each comes from `c5a7a6c7` unless it names another commit. *Held* means that these runs found nothing, and no more.

| Verdict | Promises | Why |
|---|---|---|
| Broken as the fault model states | B3, B4, B16, B18, D54, D55, D58 | A majority ran on after the operator had declared it stopped (bug 17) |
| The same, by design | B7, B17, D29, D37, D103 | A group refuses after a reboot beside an absent member, or a restart of too few machines. Images of whole machines can be believed (bug 5) |
| Broken in the simulator on `883e7928`, and since fixed | D98 | One seed panicked while a replica took a snapshot ([bug 560](bugs/560-snapshot-amends-a-missing-segment.md)). No records were at risk |
| Broken in the simulator on `883e7928`, and since fixed in part | D90 | In another seed, a replica on a disk from just after a `vouch` waited for ever ([bug 561](bugs/561-image-from-just-after-a-vouch.md)). It is now rebuilt, but an image of the whole machine needs an operator |
| Broken on `883e7928`, on an overloaded computer | B7, D19, D25, D50 | Four requests in three stories were not served within five seconds. Those stories held on `7128165d` and `c5a7a6c7`, which does not explain the waits |
| Not fully tested | D50, D106 | Two stories upgraded from `ddb46317` to the end, but no upgrade from `53923e61` was finalized |
| Not tested | B13, B15 | `local up` failed to start 1,000 nodes, since one did not answer within five seconds. The computer was overloaded, but the cause is not known. The largest cluster had 600 nodes, on `883e7928`. Bug 73 limits both |
| Broken or limited by a [known issue](../docs/limits.md#known-issues) | Those of the next table | No story showed these bugs |
| Held | All others | |

| Bugs | Promises |
|---|---|
| 507, 508 | B18, D8, D60 |
| 62 | D35, D36, D97 |
| 27 | D57 |
| 481 | D95 |
| 63, 105 | B7, D21, D23, D88 |
| 93, 329, 474 | D42, D58, D90 |
| 567 | D90 |
| 73, 494, 495, 503, 558 | D19, D26, D27, D28, D94 |
| Any of these | D55, D71, D78 and D132, which repeat the other promises |

## What was not tested before format 10

- On `c5a7a6c7`, each story ran once, and this check ran no seeds, torture or `tools/release/rolling-upgrade`. The plan had 10,000 seeds, twenty minutes of torture and 1,000 nodes. No seeds of the special kinds ran, and the stories were not repeated with `--shards 3`.
- The 600 nodes had a light load of 15,763 operations, and no TLS, proxies or shards. Those were tested on small clusters.
- No story aims at waking a quiescent machine, or had more than six shards a node.
- Every node ran on one box. Power cuts, reboots and faults of disks are simulated. Only the time of day is ever wrong, and only a wait of five seconds counts as a stall.
- The Rust client is tested only by way of commands and proxies, and the Python clients not for receipts or conditions (D2, D100, D116). The trail is tested only for range deletes, recoveries and forks (D136).
- No story tests the scrub of unread pages (D31), giving up an unreadable leaf (D38), the precedence of settings (D51), a browser (D87), an alert's rule (D93), a terminal (D110), revisions after a restore or a recovery, or that a copy resumes (D120).
- Nor does one test a bucket or a shared restore (D125), a rolled-back group's refusal of a cursor (D122), a prune beside a stalled writer (D128), or an import that sorts more than 4 GiB (D123). Segments were far below their 2 MiB.

Checked at commit 42d38b7a
