# The outside checks up to 861a980

[docs/promises.md](../docs/promises.md) has the present list of promises, and the check that replaced these.

This check was made from the requirements, the documents, the `.proto` files and the built program, without reading the store's code.
Its client, its judge and its stories were in `tools/audit` up to `61b4a9f`.

At `861a980` the check found no lost write and no wrong answer, in 6,049,237 recorded operations with 2,369,283 acknowledged writes, 75 recoveries, and 13 power cuts of all five
separate machines. **Nine of the 38 stories failed all the same.** Eight assume that every group holds keys, which is no longer so ([finding 5](#findings)). The ninth is meant to do harm, and did none.
[The latest pass](#the-latest-pass) has the details, and says which of the newer promises it does not test.

**The tables after that section are from the first checker's own pass, at `9a1fa0f`.** It found one way to lose acknowledged writes, and that a recovery could name ranges that
lost nothing. Both were then fixed. "Held" means that no lost write and no wrong answer was found, and no more. Faults that were found by reading, and are not fixed, are in [the README](../docs/limits.md#known-issues).

## The latest pass

A checker who wrote none of the store repeated the first checker's scripts, with the client, the stories, the seeds and the judge unchanged. Each story ran once, on a debug build.

| Where | Commit | Runs | Operations recorded | Acknowledged puts and deletes | Verdict |
|---|---|---|---|---|---|
| Five separate machines | `861a980` | one, of eight minutes | 793,657 | 312,104 | Passed |
| One box each | `861a980` | 35 stories | 5,255,580 | 2,057,179 | No violation, and a sound tree, in all. 27 passed, and 8 failed by finding 5 |
| One box each | `861a980` | 3 stories that do harm on purpose | not counted | not counted | Two gave 377 and 1,656 violations, as they should. `lying-disks` failed: it dropped 40 writes to disk, but left nothing for the judge to find |
| Through proxies | `861a980` | one | 267,779 | 105,308 | Passed |
| Overloaded | `861a980` | two | 566,660 | 222,036 | Passed |
| One busy box | `5cf4901` | five | 871,085 | 339,614 | Passed |

The sums at the top of this page are those of the first two rows. After each of the first twelve power cuts, the last refused or slow request ended 1.6 to 2.5 s after the start, and from 10 s on none of 92,837 failed.
`rightlink bench` offered the separate machines 900,000 more operations, of which 35,520 failed and none had a wrong answer.

One change to the store, `9c88759c`, came while the pass ran. It alters when a busy edge moves to another group. The last row covers it, with `storm`, `power`, `recovery-in-motion`, the story of proxies and the first of overload. The whole pass was not repeated.

The stories of proxies and overload are new. They use the same client and judge, but their script is not in the repository.

- **Through proxies.** This was `storm`, with every recorded client behind three proxies, without TLS. A proxy was killed 17 times and frozen 19 times, each time while a machine failed.
  A proxy names no route or group, so a second recorder fetched the routes directly, and outages were judged by those alone.
- **Overloaded by `bench`.** Five machines shared one core. Four times `bench` offered 100,000 operations a second for 20 s, of which 26,000 to 44,000 were served, while five faults fell. It had no wrong answer, and after each burst the cluster served every range again.
- **Overloaded by the recorded clients.** On the same five machines, 1,500 of them ran through 20 faults.

### The newer promises

| Promise | What this check shows | What it does not test |
|---|---|---|
| Every promise holds [through a proxy](../docs/operations.md#proxies), and a write that is retried through another applies at most once | Held, by both protocols | TLS, the role `proxy` and revocation at a proxy. Keeping to one cluster, `BUSY` when cut off, a full proxy, the time to change proxies, and one write retried both through a proxy and directly |
| A request that would miss its [deadline](../docs/reference/protocol.md#deadlines) is refused at once, and changes nothing | Next to nothing. Only the gRPC clients set deadlines. The machines' counters, where they were read, showed no `OVERLOADED` answer at `861a980` and a handful at `5cf4901` | That a machine's refusal for overload comes early, or changes nothing |
| [An overload](../docs/guide.md#what-is-not-promised) is refused in the Rust client, and the rest is served | Answers stayed right, and `bench` reported 5.1 million refusals in 8 million operations | That those refused writes took no effect, since `bench` is not recorded. Every time and rate, the retry budget, and probing |
| A slow machine goes on [probation](../docs/design/replication.md#slow-machines), and gives up its leads | The logs of 24 stories show probations, 188 in all, and answers stayed right | Who is put on probation, how soon, for how long, and whether clients avoid it |
| A disk that hangs, fills or fails its reads is replaced after `repair-after` | Nothing. Such disks were put right before that time | The replacement. Only machines that were dead or revoked were repaired |
| With three zones or more, no zone holds a majority of a group | Every group outlived the loss of each of three equal zones | Zones of unequal size, more than three, and a machine that changes its zone |

It also does not test routing in one step, the gathering of edges, the return of a damaged leaf to a lagging replica's copy, or a copy of a disk from a cluster of one machine.

## The first checker's pass

| Where | Runs | Operations recorded | Acknowledged puts and deletes | Runs with lost writes or wrong answers |
|---|---|---|---|---|
| Five separate machines | one, of eight minutes | 728,153 | 282,894 | none |
| One box, 3 to 9 machines | 35 | 4,642,196 | 1,723,525 | four, all while old members returned |

## How it was checked

**The clients**, 48 or 64 of them, recorded every operation that they sent and how it ended, on one clock. Half used gRPC. They followed routes, asked any machine or
asked followers, and sent late copies of their writes. No two puts of a key had the same value. Leaves had 16 records and the fan-out was 16. Every run ended by
reading everything back in both directions, and with `rightlink check`.

**The judge** decides whether each key's history is linearizable. A page of a scan counts as a read of every key up to its cursor, present or not. In a range that a
recovery named, a key may go back once, to any value that it had or to none. No other key is allowed that. The judge left out 8,951 reads that were open when a recovery
began, and 127,074 that found a key absent when both a delete and something earlier could explain it.

**It can fail.** In three further runs we did harm on purpose, with retries that had no ids, with disks that lied, and with a loss that the judge was not told of. It reported 357, 16 and
1,550 violations. On commit 77fe66f, which had no defence against twins, the story of twins did not finish, and its partial record had 7,063.

**On separate machines**, which were virtual, all five lost power 13 times and one once more. A cut dropped what was not synced, and the mark was removed as by a reboot. In 61 of those 66 cuts
of a machine, a file beside the node showed that an unsynced write was lost. There were also two partitions, a pause, lost and reordered packets, and slow disks. `rightlink bench` offered
900,000 more operations, and had no wrong answer.

**On one box**, each machine had a network namespace and a memory-backed file system of its own. Each run had two or four cores to itself.

## The five promises

| Promise | Attack | Counts | Verdict |
|---|---|---|---|
| 1. An acknowledged write is on two disks, and survives any one failure in its group | The power cuts above; 36 simulated ones that also tore writes, 12 of them with a disk wiped; two hung disks | 2,006,419 acknowledged puts and deletes | Held, but for finding 1 |
| 2. Each key is linearizable | The newest keys of each splitting edge were read, overwritten and deleted at once, through every fault | 1,944,697 lookups; 1,268,964 keys | Held, but for finding 1 |
| 3. A scan is in order, has each key once, and misses none acknowledged before it began | Pages and streams in both directions, across edges, depots and groups | 1,265,142 pages | Held, but for finding 1 |
| 4. Stale copies and splits cost only hops | Every fault fell among splits and moves, though none was aimed between the halves of a split | Up to 32,331 leaves at depth 6 on separate machines. `check` was sound after every run | Held |
| 5. A group with no majority refuses, and all others keep serving | Two of a group killed or cut off, zones lost, and two disks of three lost | With a majority, 50,431 requests were served and none refused. Without, none was served and 28,426 were refused. 25 writes ended in doubt | Held |
| A refused write never takes effect, and a write with an id at most once | Late copies of writes, up to 30 s old | 57,044 refused writes, and 220,373 late copies | Held, but for finding 1 |

## Recovery from a lost majority

There were 75 recoveries, each by the command that `status` printed. In 55 the only survivor had been cut off beforehand, so that writes really were lost. The other two members
stayed away, or came back wiped or rolled back. Some recoveries had lost the roster's group too, some fell among joins and moves, and 33 were disturbed by a failing machine or by killing the command.

| Promise | Counts | Verdict |
|---|---|---|
| Only the ranges that the command names have lost writes, and there a key goes back at most once | 569,130 times, a key was read after a loss that covered it | Held, until old members returned |
| Every promise holds again afterwards | Each of the 55 was followed by a time in which every request had to be served, by `check`, by another fault, and by a reboot of all | Held, until old members returned |
| Old members may return one at a time, each when `status` shows the last as up | 193 returns | **Broken**: finding 1 |
| The command names only ranges that no live group served | The three seconds before each recovery were compared with its ranges | **Broken** in one run of 16: finding 2 |

## Disks and machines

| Promise | Attack and counts | Verdict |
|---|---|---|
| With `--watermark-dir`, any two members serve within 10 s of a power cut | Twelve cuts of all five separate machines. After nine, one machine stayed away, and mostly the one that had been away before returned, lagging. After one, a disk was wiped | Held. The last refused or slow request ended 1.6 to 2.7 s after the start. From 10 s on, none of 85,672 failed |
| Clean stops and reboots with a member down serve as [the table](../docs/design/identity.md#proving-a-disk) says | Six sequences from its rows, each twice without watermarks and once with. Nine times, a copy from a clean stop came back after the disk had run again | Held |
| Only one process counts for a machine | 30 twins, on empty and cloned disks: beside the original, in place of one that then woke, and in turns. Each peer reached a different one, and the peers could not hear each other. Six starts on an unmounted volume | Held |
| A wiped, restored or damaged disk takes no part without proof | 30 times, while a lagging replica was up and the only good copy was down. 14 of them had a watermark | Held |
| Keys of 1 KiB and values of 64 KiB survive repair and drain | Five runs, with 195,565 acknowledged writes of such keys. One put in 32 had such a value. They met two repairs, four drains, ten recoveries, twins and reboots | Held, but for finding 1 |
| On full disks puts are refused and reads work. Deletes work until the logs are down to their last megabyte | Three disks were filled, and kept full. 3,000 deletes were served after the first refused put. At the first refused delete, all but 0.23 MiB of each log had been written since that put | Held |
| `status` never says "All is well" while a key cannot be served | It was asked throughout every run on one box, and 1,449 answers fell among failing lookups. Four times two disks hung, four times a partition ran between groups, and twice pages were garbled on every replica | Held. See finding 3 for its delay |

## Backups and access

| Promise | Attack and counts | Verdict |
|---|---|---|
| A backup holds every record acknowledged before it began | Six, under load and faults. Each was restored through a kill, and judged as one long scan. Damaged ones restored nothing | Held |
| A partial backup holds all that serves and lists the rest. `restore` needs `--partial`, and merges fill only the gaps | Once. It had 8,971 records and 69 gaps, and each gap was filled by typing its bounds back | Held |
| Roles, expiry, renewal and revocation of certificates | Two runs with TLS, under 58 faults | Held |

## Not tested

- 500,000 operations a second, 9,000 clients, 300 or 1,000 machines, 4 billion records, and every figure of speed, stall or memory.
- That no request waits for a split, that a split takes no distributed lock, and that copies converge (beyond `check`).
- Physical machines and disks. The real power cuts tore no block, and each watermark shared a file system with its data.
- On separate machines: recoveries, twins, clean stops, TLS, backups, and full or damaged disks.
- A watermark that is damaged, stale or restored, and a clone that includes one. The last row of the table of reboots was tried only with watermarks.
- Two recoveries at once, a successor that fills up or is lost midway, and `delete --in-handoff`.
- Retention, wrong clocks, malformed requests and `import`. The check of `5e4f83f` covered their earlier forms.
- Most of [the newer promises](#the-newer-promises).
- Keeping to one cluster, read errors and the scrub, upgrades, the Python package, the console, the metrics, the alerts and `demo`.

## Findings

1. **Fixed, and not seen in the 16 such runs at each of `be020ca` and `861a980`: old members that return one at a time can serve their retired group.** `status` shows a machine as up as soon as it answers, which can be before it has heard of the recovery.
   The next one to start then forms a majority with it. Scans missed up to hundreds of keys, and puts that were acknowledged in that moment were lost. Over this pass and one on `7c877fd`, it happened in 3 of 33 runs of the
   `recovery` stories, and in 3 of 7 of `old-members`. If the returning machines could not at first hear the rest, it happened in all 4. With a further 2.5 s between starts it happened in none of 5.
2. **Fixed, and not seen at `be020ca` or `861a980`: a recovery can name a healthy range as one that may have lost writes.** The range was served by a live group until the command began, and by the successor soon after. We infer that it was handed over
   before the fence. It happened in 9 of the 33 runs. In the three such ranges that we compared, all 401 keys had kept their values. But an operator who merges a backup there brings back deleted records.
3. **The check was wrong in these ways**, and was corrected.
   - It blamed an "All is well" that came 0.6 s into a partition, when lookups were waiting but none had failed. A lookup now counts as failing once it has ended or waited for a second. That is weaker, and matches
     [what a census cannot know](../docs/reference/metrics.md#what-all-is-well-means). It also blamed one for lookups that timed out because the recorder itself was paused.
   - It blamed two gRPC writes that were refused for a stamp from before a recovery, as [the manual](../docs/reference/protocol.md#safe-retries) allows. The judge now excuses those, and only if the record shows a recovery that the stamp preceded.
   - Its first runs were thrown away for faults of its own: it could not read the range "all keys", its twins' hosts answered for each other, and its simulated disk made nodes abort.
4. **Fixed: reads could stop after a restart on full disks.** At `be020ca`, in the one run of `full`, two of three machines synced nothing after the restart, so no group elected a leader. All was served
   again 0.4 s after space was freed, and nothing was lost. The same story passed at `9a1fa0f`. We infer that deletes used up the room that the log keeps for elections before the leaders heard that it was
   nearly gone. That room holds only 256 frames. Each machine now [rations it itself](full-disks.md). The story passed for the author of that fix, and again at `861a980`.
5. **Open, in the check: its stories assume that every group holds keys.** At `861a980` many groups held none, presumably because edges are now gathered on a few. Eight stories failed for that reason. They were neither changed nor run again, and need replacements that are as strict.
   - Seven stories of recovery expect each recovery to name some range. In 9 of the 75 recoveries, the command named none and said that the lost groups had no keys. The records agree: from 4 s after each such loss until the recovery was over,
     every read was served and no write was refused. With no range named, the judge allowed no key to go back, and found none that did. So only 66 recoveries tested a loss of keys.
   - `membership+large` allows a drain to be refused only if a group has lost its majority, but looks only at groups with records. The drain was rightly refused for an empty group, which by its logs had two of its three members down.

### Findings of the check of 5e4f83f

1. **Fixed, with a narrower promise: full disks stopped deletes, and after a restart reads.** At `b74257a`, monitoring.md said that both still work. With all three disks full, every
   delete timed out for 95 s. After a restart on those disks every lookup failed too, until space was freed. Nothing was lost. It happened in one run of seven, and in both runs
   with large values in which the filler also took what the nodes freed. Now reads work throughout, and deletes are refused cleanly once the log is nearly full, as
   [runbook.md](../docs/runbook.md#alerts) now says. The test was changed to match: it accepts a delete that is refused as `DISK_FULL`, and no write that is left in doubt.
   It accepted that refusal however much room the log had, so it was [weaker than the promise](replaced-tests.md#a-fifth-reading). The story `full` now judges that.
2. **Fixed: `drain` gave up on the word of a machine that was cut off.** At `b74257a` it ended after 1.5 s with "outcome unknown", saying that the roster's group had one
   replica of five. One machine had just been cut off. So the earlier check's `membership` story failed, though its record had no violation. It passes at this commit, with the same seed.
3. **Now documented: a step of a range delete can remove keys beyond the cursor that it answers.** One whose leader was killed came back with its cursor at `from`, although
   keys of its range were gone. The checker had assumed otherwise, and reported five keys. It now allows that for such a step, within its range and while it is open.
4. **The check was wrong three more times.**
   - At `b74257a`, 19 writes to groups with no majority were reported as left in doubt. The client sent a new attempt every 400 ms, and so could always have one open. That cause is
     inferred, since the record does not keep single attempts. It now stops after four refusals and waits for the rest, under the same limits. The story was then run once more on that commit, and passed. None has recurred.
   - A node would not start under TLS with its clock 400 days back, before its certificate was valid. With TLS, clocks are now at most 12 hours wrong.
   - Three frozen nodes were ended by the shell that had started the run.

## Earlier checks

| Commit | By | Where | Acknowledged writes | Lost writes or wrong answers |
|---|---|---|---|---|
| `be020ca` | this check, repeated by the authors | the same five machines and 38 stories. `full` failed, by finding 4, and `lying-disks` did no harm | 2,033,813 | none |
| `9a1fa0f` | this check | the tables above | 2,006,419 | in four runs, by finding 1 |
| `7c877fd` | this check | the same five machines, and 56 runs on one box | 3,299,278 | in six runs, by finding 1 |
| `5e4f83f` | a second checker, whose client is not in the repository | nine separate machines under 57 faults, and 20 runs on one box | 2,178,303 | none |
| `9d0447f` | a second checker | three full-disk runs, which passed. Six other runs were stopped unjudged when the next fix came | not counted | none in the three |
| `b74257a` | a second checker | the same nine machines and 57 faults, and 19 runs on one box. Nine more, of full disks, are not counted. Findings 1, 2 and 4 | 2,344,942 | none |
| `8d4d4b7` | a second checker | 32 runs on one box, while it was written. Findings 3 and 4 | 1.7 million | none, but for a loss that was accepted on purpose |
| `552d5b3` | tools/audit | seven stories on one box. `membership` failed on a fault of `drain`, since fixed | 327,537 | none |
| `fcc4d7a` | tools/audit | the same seven | 382,118 | none |
| `f7d9acf` | tools/audit | 13 runs, while it was written. Three failed: that fault, and [two of the tool's own](replaced-tests.md#the-outside-checks-own-corrections) | 770,105 | none |
| `30f44f0` | tools/audit | [nine separate machines](separate-machines.md), under 62 faults | 617,940 | none |
