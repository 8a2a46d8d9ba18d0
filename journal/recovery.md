# Recovery from a lost majority

## The problem

`vouch --accept-loss` used to tell a group's replicas to go on with whatever they still had. An outside review showed, in eleven runs of real
processes, what that did. The survivor had missed handoffs that its partners remembered, so two groups served one key, or none did, or machines
panicked at every start. The roster went on from an older edition and used numbers twice. A member that returned with a better disk made the group
lose new writes. With no survivor, or with dead members and spares at new addresses, the command did nothing. All of it had one cause: a history
that was cut short was continued, although others had acted on the part that was gone.

## What others do

We read TiKV's manual for online unsafe recovery, and the planner of CockroachDB's `debug recover` (`loqrecovery/plan.go`). What follows about TiKV's
stages is partly from memory.

| | TiKV | CockroachDB | Rightlink |
|---|---|---|---|
| Who decides | PD, from reports of every store | A tool, from reports of every store | The command, from reports of every group |
| Meanwhile | Scheduling, splits and merges are paused | | Handoffs are paused. Splits stay inside a group, and go on |
| The lost group | Goes on: a survivor is forced to lead, and the failed voters are demoted | Goes on, from one designated survivor | Is retired |
| Old numbers | | The next replica id jumps by 10 | Editions, ids, versions and stamps jump to a new block |
| No survivor | An empty region is created | Reported as a problem | The same path as with one |
| Overlaps and gaps | Resolved in the plan | Reported; the operator may go on regardless | Cannot arise |

We took from TiKV the pause, the collection of reports before anything is decided, and applying a survivor's whole log. We took from CockroachDB the plan
that is shown first, and the jump in numbers. Both let the survivor carry on, which suits stores in which a group *is* a range. Ours trade ranges all
the time, so a survivor's idea of its own keys is worth nothing. We also let dead machines come back, where both expel them: a cluster of three
would otherwise need a new machine after every recovery.

## Choices

None of these was measured. They were decided by argument, and the model then checked the result.

- **Wait for open handoffs, or count them.** Reports from different moments can be reconciled by their handoff counters, as the survey does. With
  thousands of groups that keep moving nodes, that need never converge. A pause makes ownership constant, and the argument is one sentence.
- **A stranded handoff is not taken back.** A giver does that when its receiver was drained, and we first meant to reuse that code. But a drained group has proved that
  it never took the run, and a lost one may have passed it on. `rule11-stranded-leaf-was-passed-on` is that story.
- **Bottom up, with complete nodes.** Empty interior nodes first, filled by posts, would need every live group to mark all its nodes as unposted, in
  work that grows with the leaves. Built from below, each node is complete when it is adopted, and a second run only finds fewer gaps.
- **A new successor for each run,** and no resuming. An interrupted run costs one spare group. In return there is no state to resume from, and a run that
  is still going somewhere is shut out by the next one's fence.
- **One successor,** however many groups were lost. It is the limit of this design: three machines must hold all that is salvaged. Several would
  need the keys divided in the roster beforehand.
- **The clock leaps.** "The floor is the present stamp" is wrong, because the cluster's clock stands still on a machine that is down, and so a lone
  survivor may be hours behind the lost members.
- **Three rounds to found the roster again.** With one, an interrupted run and the next can found two different rosters in one era. With two, a claim
  that reached one machine can override a later run's roster. The model refutes both.
- **`async` functions as the state machine.** The procedure is nested loops over levels, gaps, pages and retries. They await only a mailbox, so
  it has the usual `poll` and `handle` interface, and no runtime.

## Two recoveries that share no disk

The first design assumed that any two runs reach a machine in common. [Five real machines](bugs/unnumbered.md#two-recoveries-on-different-disks-give-out-the-same-numbers) showed what
happens otherwise: two clusters served for good under one id. These choices too were made by argument.

- **A lineage, and not wider numbers.** A random era would keep the numbers apart, but the higher era would then retire the other's groups, and so erase
  acknowledged writes in silence. A machine has to know that the other roster does not descend from its own. Given that, the numbers could stay as they were, and so could the model. They were [changed later](#blocks-drawn-at-random).
- **Every run counts, and not only those that found an era.** A recovery that kept the roster's group also acknowledges writes, and the minority of that group can later found an era without hearing of it.
- **A run is recorded first, and binds later.** If its first step made rivals, a run that was interrupted before it had served anything would cost a machine its disk.
- **The later start stands aside, and not the earlier recovery.** An order among recoveries would be the same after every restart. But one forgotten disk could then stop a cluster
  that had served for months.
- **Standing aside is not written to disk, and is not an exit.** A restart is then all it takes to choose the other history, with no new command. After an exit,
  a supervisor would restart the returning machines again and again, and `status` would seldom see why.

No model covers the meeting. It was first tested only on real processes, because the simulator's judges knew only one true tree. They now follow the history that the operator chose last.

### Blocks drawn at random

Two seeds later founded group 1000000 twice, and Rule 11 says that no number is reused. A run now takes its era's block of a million numbers from its random id, and the roster lists the blocks that it has had.

- **Not a random step upwards.** Numbers would still ascend, but 4,294 blocks would then allow either few recoveries or many collisions.
- **Not 64-bit numbers.** Only those would make a collision impossible in practice. But clients' messages carry a group's number in 32 bits, and operators type it.
- So the chance that two unrelated runs choose one block is 1 in 4,293, and the lineage remains what keeps rivals apart. Within one lineage no block is used twice.

Numbers no longer ascend from one era to the next. Two places had relied on that: the roster's test of whether a group was removed, and a fence's test of whether one is newer than the run.

## Leaves that only a lagging replica has

A replica that needs a snapshot cannot repair a leaf that has changed since it fell behind. `status` advised emptying such a leaf, which let the snapshot through and so erased the last copy of its older records.

| Option | Verdict |
|---|---|
| Remember when each page was written, and repair it from any replica that had come so far | It is exact, but does not help a leaf that was written again whole, as every edge is |
| Save the older copy to a file, and then delete | The simulator could not test it, and the operator would have one more step to get right |
| **Revert each leaf to the older copy, in one log entry** (`recovery/revert.rs`) | Chosen. It reuses the salvage of a recovery, and makes the same promise: a key may go back once |

Our first version read only what the replica had applied. The simulator's test passed, and the test on real processes lost its record: the put was in the replica's log, but after a restart the
replica did not know that it was committed. The writes in the rest of its log are now laid over its leaves.

## The model

`crates/model/src/recovery` has one key, three groups, two runs and their successors. Any group and the roster may be lost, members may return, and any
request may arrive late.

| Bounds | States |
|---|---|
| 2 moves, 1 failure | 267,994 |
| 1 move, 2 failures | 542,232 |
| 2 moves, 2 failures (`--ignored`) | 3,629,751 |
| Eras: 3 machines, 3 runs | 429,022 |

It refutes eleven flawed variants, and found no fault in the design itself. It leaves out records, write ids and interior nodes, which scripts and
seeds cover.

## The seeds

One seed in five has a further cluster that loses a majority. We also ran such clusters alone. The last two batches of 1,000 had one violation (`status` left a group out of
its command, see [bugs](bugs/unnumbered.md)) and, after that was mended, none, in 1.4 million operations. The first of them rebuilt a root 842 times and met 282 stranded handoffs.

## What we got wrong

- **We forgot the clients.** After the leap every client's stamp was too old, a failed response carried no stamp, and so a client that only wrote was told
  "unknown" for up to a minute. Four of the first eleven scripts failed so. `FORGOTTEN` now carries a stamp, and our client sends the write anew if no
  attempt is in doubt.
- **Gossip assumed that some neighbour lives.** One of the first few hundred seeds with a loss left a returning member whose neighbours had all died silently.
  It never heard of the recovery. A machine without a majority now gossips to anyone half of the time.
- **A replica that names a leader need not hear one.** We made the command refuse while a survivor has a leader, in case it is only the operator who is cut off. Two
  seeds showed that the name outlives the leader, and the command then refused for ever. It now asks whether the leader is in touch.
- **New parents were cut at the size of a stream's piece,** which seeds shrink to 100 bytes. One seed so rebuilt a binary tree of ten levels, and the height never
  falls. They are now cut at the fan-out. Another seed was still rebuilding when we stopped it, and we infer that parents, made one to a round trip, never caught up with
  the edge. They are now made a page at a time, and a seed fails if a run takes two minutes.
- **Our first seeds could wipe the last machine** that knew the cluster, and then start it with a roster that nobody could have given it. The generator now spares it.
  A second hole of the same kind wiped a machine while no other was running, and it came back with the cluster's first roster. Two runs then had no disk in common, which
  the design excludes, and used the same numbers. The simulator now gives such a disk the newest roster.
- **Silence is not an attestation, and two runs can begin at once.** An independent reading proved these and three more faults ([bugs](bugs/unnumbered.md#five-faults-in-the-new-recovery)).

## Not done

- A majority of old members that starts together serves if no machine that knows of the recovery answers within a second. Closing that would make every restart wait for the roster.
- The salvage is one stream through the command. It has been timed once: 1.5 million records (284 MiB) took 11 s over TLS, in a development build on one busy computer.
- A survivor that is silent and that the command does not name is taken for gone after five seconds, with a warning. Only the command that `status` gives is sure to name them all.
- While any group is neither serving nor given up, nothing is recovered, not even keys that cannot be that group's.
