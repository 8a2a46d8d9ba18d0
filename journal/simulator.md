# The simulator

The promises are about interleavings that real processes meet once a month. `rightlink-sim` runs the real `Machine` and the
real client in one thread, on a network, disks and clocks that are drawn from one seed. `world` is a cluster that does as it is
told; `seed` tells it random things. The bugs that it found are in [bugs.md](bugs/unnumbered.md).

## What a seed does

1. It draws 1 to 12 machines, tiny leaves and fan-out, a workload, and a *subset* of the kinds of fault.
2. Faults go on for 1.5 to 4 s (one seed in fifty: 20 s), while an operator moves nodes of every level.
3. It heals everything, and demands leaders, proven disks, equal replicas, fresh copies, a put through each machine and a read-back.
4. Most seeds add an act: a group loses its majority and all others must serve and split; one machine ails for good; a plot; expiry.
5. The history of every client is checked. One seed in eight loses more disks than is promised, and is judged by this alone.
6. One seed in four then founds a second cluster, and floods it.

## Choices

**Shrunken limits, not longer runs.** A snapshot needs 8 MB of log, and a seed writes a few hundred records. The sizes that start
rare work are in `protocol::Limits`. Two failures (seeds 3786 and 24911) came from limits that production does not combine.
We fixed the protocol all the same, rather than narrow the draw.

**The protocol names its dangerous moments.** Messages are private to it, and a crash "during a split" cannot be aimed from outside.
So a machine sets one bit as it passes each `Moment`. An ambush strikes the next machine to pass one, perhaps with half of its
effects undone. A batch of 1,000 seeds fails unless it reached every moment and crashed at each step of a split and a handoff.

**An exact tree, not a lagging one.** `rightlink check` has to excuse an overlap as the lag of a replica. The simulator keeps the
furthest state that any replica of each group has applied, also one that then crashed. In that tree an overlap or an orphan is a
violation at once, and a gap must be matched by nodes that are leaving. It is checked every 250 ms.

**Plots as well as chance.** We broke the protocol on purpose, in a scratch copy, and counted the seeds that noticed.

| Broken on purpose | Random faults, 400 seeds | With plots, 250 seeds |
|---|---|---|
| Write ids stay behind in a move | 27 | not run |
| A new leader serves before it is current | 21 | not run |
| Reads skip their round | 0 | 0, then 1 |
| A follower acknowledges before its sync | not run | 5 |
| A disk with no mark is trusted | 0 | 4 |
| One witness is enough | 0 | 25 |
| An unproven replica votes for any log | 1 | 15 |
| Two forgetful disks of three go on | 0 | 14 |
| A loss is forgotten at the second restart | 0 | 5 |
| A vote in a reported term; an unproven acknowledgment counts; a message for an earlier start is taken | 0 | 0 |
| A page is mended from the future; Raft runs while a snapshot is installed | 0 | 0 |

Our guess was that dense random faults would do. They find stalls well, and lost writes hardly at all: that takes five faults in
order, and under dense faults little is acknowledged. A plot fixes the order and draws the rest. The first plot against reads
missed too, as the paused leader found the news of its successor waiting when it woke; it is now cut off first. The last two rows
are still not caught here. For the first of them we rely on the [model](model-checks.md), which covers two of the three. The second has since got
[two scripts](replaced-tests.md).

**A second cluster for the flood.** No seed reached the deal of a young tree or the scattering of a range. A deal needs every key in one group, which ends with a seed's
first move, and any new draw at the start would have changed what every seed does. So they get a cluster of their own, with its own dice (`seed/flood.rs`), and the
old ambushes draw from the old moments only. In seeds 400000..401000, runs were dealt in 217 polls and ranges scattered in 1,657, with 23 and 141 crashes at those instants.

## Where the test was wrong

Each was replaced by a check of the same promise, with the same limits.

- An outage judged a group's majority by the roster, which may list a newcomer that is no voter yet (seeds 15204, 16444).
- "One forgetful disk in a group" overlooked a member that was leaving and still a voter (20323).
- A replica that could not be read, or a level that it had only just gained, was taken for empty (1000133, 14447).
- The operator vouched for a disk that had just been restored or had its log damaged, and writes were then lost, as that command warns
  (304662, 309602, 310292, 318938, 325560, 325799, 332994, 336455). Such a disk was not entered among the injured.
- With every machine down, the watch fell back on an old roster, and counted a removed group that a restored disk had brought back (53832).
- A disk could be lost while a member that was down still took it for the only voter (3433), or while a leaving voter had yet to recover
  from its own loss (a seed with denser faults than the plan draws). Both are beyond the promise, and the group rightly refused.
- A machine that was removed while it was down had to find that out, though its store was lost and every machine in its first roster
  had left (92302, 83138). We excused that, and were wrong to: the [system could be fixed](drain.md#a-machine-with-nobody-left-to-ask), and the demand is back.
- A machine ran on an empty directory while its volume was missing, and a repair gave it a seat beside a disk whose log had been damaged. When the volume
  came back, that group had two forgetful voters of four, and rightly refused (9000364 at `207d81a`). The seed draws the same faults as before. Its lack of progress is
  excused only if the nemesis noted that very group, and the group says that a majority forgot. Its history is still checked.
- `status` said five times to check the network, and the operator, who tossed a coin each round, never did so within the 60 s (9602642 just after `a24a394`). The operator
  may now ignore such a complaint for only 15 s. The demand and its time limit are the same.

## Figures

About 36,000 seeds were run while the protocol was being fixed. Of the first 6,000, 31 failed, leaving aside a hang that stopped the
first batch. Of the 5,000 before the last two fixes, three failed. The 1,200 after them (35500..36700) had no violation and reached
every moment. That is too few to say that the rate has fallen below one in two thousand.

A seed took about 0.17 s of a core on a heavily loaded 32-core machine, with overflow checks on and no link-time optimisation.
With merges, repair and expiry it simulates 13 s, not 5, and takes 0.45 s. Link-time optimisation brings that to about 0.35 s.
The profile is flat, and the two slow seeds that we profiled were only large.

## A hundred thousand seeds

**Seeds 6000000..6100000, never run before, had no violation at the final commit, `5e4f83f`:** 164 million operations under 5.7 million faults, in 430 simulated hours.

Earlier, seeds 0..100000 ran with none at `3089a5d`: 149 million operations under 5 million faults, in 387 simulated hours. So did 100000..190000 at `4729903`.

Later changes brought three more failures among some tens of thousands of new seeds: 216957, 244574 and 314536. Each was a repair that did not finish in time, and none was a wrong answer. Then 339951 refused a healthy leaf, 401488 left a group with no leader (the one failure in 80,000 at `7de7515`), and 553993 kept a sick leader too long.
All six are fixed. Seeds 700000..800000 were clean at `9f786a1`, and 5000000..5060000 at `b74257a`.

It took a while to get there. The first complete run had seven. The next, at `151c2f7`, had one: in seed 42977 a healthy leaf was refused, for a group that had lost its
majority. Between the two, 30,000 seeds at `30f44f0` found seed 26556. All are in `bugs.md`.

| Commit | Seeds | Failed | Of those, the test was wrong |
|---|---|--:|--:|
| `6e28980` | 40000..44000 and 300000..340000 | 14 | 8 |
| `ea041ea` | about 18,000, stopped early | 4 | 1 |
| `b162d9f` | **0..100000** | **7** | 2 |

None of the seven was a wrong answer, a lost write or a broken tree. A repair did not finish under load (7263, 40710), a put to a healthy
leaf stalled for about a second (90009, 93522), two copies stayed stale (81590), and a removed machine had nobody to ask (83138, 92302).
Each has a fix that came after that commit, and passes now.

That run took 23 minutes on three machines, 26 cores in all, with overflow checks on. It simulated 1,309,469 s, with 143,771,999
operations and 4,882,233 faults. Six thousand of its seeds were run on two machines, and gave the same counts. It reached every moment,
and crashed at every one. It ran as a hundred batches, and 15 of them by themselves missed `RunTakenBack`, so a batch of 1,000 failed for
want of coverage about one time in seven. Seeds that used to end with no last act now stage the rarest moments (`seed/rarity.rs`). That only
adds to their ends, so no seed lost a fault or a demand. Of a hundred batches of only 100 seeds (0..10000 at `8cb6f78`, with no violation), 13 then
missed `RunTakenBack`, and no other moment or crash was missed by more than 3. A batch of 1,000 would have to miss ten times running.
At that commit the four fuzzers also ran for three minutes each, 18.8 million inputs in all, and found nothing.

| Moment | Reached | Crashed at | Moment | Reached | Crashed at |
|---|--:|--:|---|--:|--:|
| SplitProposed | 12,148,820 | 2,126 | KeysExpired | 312,357 | 481 |
| LeafSplit | 9,012,084 | 2,149 | RetryAbsorbed | 1,019,228 | 1,717 |
| InteriorSplit | 4,701,397 | 1,832 | RetryAcrossMove | 67,818 | 503 |
| RootSplit | 438,109 | 1,183 | SessionsForgotten | 2,451,593 | 742 |
| PostSent | 20,140,459 | 2,191 | WriteTooOld | 534,319 | 1,241 |
| PostTaken | 25,100,308 | 2,181 | WriteMissedLeaf | 1,083,057 | 1,298 |
| PostDischarged | 27,306,628 | 2,077 | ReadMissedLeaf | 389,094 | 795 |
| PostPassedRight | 6,179,401 | 830 | ReadByFollower | 3,168,694 | 956 |
| Relinked | 11,805,633 | 1,948 | RightLinkFollowed | 1,672,773 | 739 |
| SpotOffered | 1,915,700 | 1,382 | ForwardingFollowed | 8,513,435 | 1,853 |
| HeavyEdgeOffered | 181,945 | 352 | SearchWentUp | 4,526,695 | 1,140 |
| WarmRunOffered | 155,306 | 182 | SurveyFollowed | 1,062,405 | 385 |
| ColdRunOffered | 1,190,519 | 807 | Elected | 3,963,216 | 2,251 |
| InteriorOffered | 4,826,498 | 1,736 | HandingOver | 729,264 | 1,197 |
| CutAhead | 970,426 | 1,050 | MembershipProposed | 3,408,437 | 865 |
| LeadShed | 12,654 | 78 | CheckpointTaken | 42,504,100 | 2,519 |
| OfferAccepted | 13,641,153 | 2,100 | ChunkReceived | 6,542,489 | 913 |
| LetGoProposed | 12,297,715 | 2,035 | SnapshotInMemory | 3,265,897 | 1,812 |
| LetGo | 12,415,148 | 2,103 | SnapshotInstalled | 3,104,238 | 1,692 |
| ParcelSent | 12,873,185 | 2,185 | PageMended | 641,214 | 422 |
| TakeOverProposed | 13,712,897 | 1,967 | ProvenByMark | 563,047 | 1,904 |
| TakenOver | 13,412,594 | 2,049 | WordGiven | 2,725,537 | 1,815 |
| HandoffConfirmed | 12,786,510 | 2,052 | ProvenByWord | 1,052,341 | 1,459 |
| InteriorMoved | 7,511,509 | 1,651 | ProvenAfterLoss | 1,614,448 | 1,077 |
| RootMoved | 589,658 | 1,155 | Vouched | 12,748 | 95 |
| ParcelRepeated | 249,944 | 1,099 | ReplacementAsked | 82,673 | 185 |
| NodesReturned | 7,921 | 108 | ReplicaDropped | 973,062 | 659 |
| LeafMerged | 1,862,736 | 305 | GroupAbandoned | 2,228 | 31 |
| InteriorMerged | 2,988,504 | 370 | Sealed | 104,703 | 252 |
| MergeOutdated | 22,093 | 60 | GroupForgotten | 154,176 | 180 |
| AdoptionAgreed | 988,693 | 268 | RunTakenBack | 194 | 3 |
| LeavesExpired | 503,168 | 494 | RemovedGroupPassed | 201,468 | 122 |

## Seeds with sizes, twins, reboots and recoveries

These ran while the protocol was still being mended, so no commit had many. A "+" marks a commit with our own changes on top, before they were merged.

| Commit | Seeds | Failed |
|---|---|---|
| `9a780c3`+ | 9000000..9003500, 9500000..9500500 | 9000364 |
| `207d81a`+ | 9003500..9006500 | none |
| `2a0740b`+ | 9006500..9010500 | 9010370 |
| `a8cbff8` | 9010500..9014000, 9600000..9602500 | 9601810 |
| `a24a394`+ | 9014000..9017000, 9602500..9605000 | 9602642 |
| `d717b2b`+ | 9700000..9702000 | 9700825 |
| `be020ca` | 9800000..9800500 | none |

None of the five was a wrong answer, a lost write or a broken tree. 9010370 and 9601810 were [one bug](bugs/unnumbered.md#one-groups-bursts-starved-two-others-for-good).
In 9000364 and 9602642 [the test was wrong](#where-the-test-was-wrong). We stopped one more batch, at `088e4ba`, before it had failed or given its count.

**Seed 9700825 was [mended later](bugs/unnumbered.md#what-the-last-runs-and-readings-left).** A lone machine refused a put as overloaded, two seconds after the cluster was healed. Its disk was still busy with a checkpoint that it had begun
while it was a hundred times slower, since healing did not shorten a simulated write that was under way. So the refusal was right, and `World::heal` was at fault.

A last batch at `be020ca`, seeds 9900000..9912000, had [four more failures](bugs/unnumbered.md#what-the-last-runs-and-readings-left).

With `--only`, seeds 10000000..10026000 ran just some of their clusters, at `207d81a`+ and `2a0740b`+: those with a lost majority in 15,000 seeds, with reboots in 6,000, with twins in 3,000
and with missing volumes in 2,000. None failed. All 112 scripts passed in 60 timings at `207d81a`+.

**What the seeds never combine.** Watermarks and clean stops come only in the clusters with reboots, and a majority is never lost during a drain or while messages are dropped. A scratch variant
of `a8cbff8` combined them. Twins with watermarks and clean stops passed in 600 seeds. A lost majority failed in 11 of 2,000, all for
[one reason](bugs/unnumbered.md#a-recovery-could-not-finish-while-one-of-two-survivors-was-being-drained), and in none of 4,000 more after the fix. The variant is not in the repository.
Twins and missing volumes were later added to a cluster with reboots, in one seed of twelve. Of 11800000..11806000, run with only that cluster, none failed.

**Cost.** A seed now simulates about 23 s. In a build with no link-time optimisation, about a tenth of the time went to cloning long keys, because a `SmallVec` clones byte by byte.

## What it cannot show

- A seed is a run of one version of the code. Almost any change sends it another way, so a failed seed that passes now proves
  little. `tests/removal.rs` and `tests/restarts.rs` stage some of the bugs directly.
- The disk is the contract of `storage.rs`, not the real files, and there are no sockets or threads. Torture covers those.
- Work takes no time, so overload shows only where a limit was shrunk.

## The further clusters of a seed at `e06e3247`

A disk that is harmed often loses its watermark too, or goes back together with it. One seed in four has a further cluster whose machines are stopped, rebooted and moved between computers (`--only Reboots`).
One seed in twelve has a further cluster in which twins and missing volumes meet reboots, clean stops and watermarks (`--only MixUps`).
One seed in four has a further cluster whose electorate changes among partitions, and which may then restart on old disks (`--only Electorate`). In every cluster, no restart may pass its check without what a write quorum had synced.
One seed in five has a further cluster that loses a majority for good, and one in ten has another in which machines are also drained, added and replaced (`seed/loss.rs`). One in twenty has one in format 7.
Unless a disk was wiped there, each value that a key was known to have at the loss must have been salvaged, or be saved by the operator from a replica that `status` lists.
The operator accepts the loss or forks, as `status` advises, and is interrupted. The dead machines then return all at once, sometimes beside a survivor that was rolled back.
