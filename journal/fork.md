# Recoveries need a quorum, and fewer survivors fork

## The problem

A loss could be accepted on any one machine and a spare. Three things followed from that.

- **Bug 79.** No majority could show that there had been no recovery, so a cluster that restarted waited for every machine.
- **Bug 17.** The only record of a recovery could be on one disk. If that was rolled back, or the old members did not list it, they served old values although they had been stopped. Three scripts showed that, and were expected to fail.
- **Rival recoveries.** Two recoveries could share no disk, and both acknowledge writes under one cluster id. Lineages kept them apart once they met, and until then a client could be served by either.

## The options

| Option | Verdict |
|---|---|
| Go on recovering from one machine | It keeps all three |
| Need a bare majority | One rollback breaks it. Three of five accept a loss, one of them is restored from an image, and with the two old members it is a majority that knows nothing. `rule11-bare-majority-accepts-no-loss` is that story |
| Need ⌈n/2⌉ + 1, and offer nothing below that | The one survivor of three has every record, and no way to serve them |
| Need ⌈n/2⌉ + 1, and let a flag force a recovery under the same id | It is the first option again, since a restart cannot know that nobody used the flag |
| **Need ⌈n/2⌉ + 1, and give fewer survivors a new id** | Chosen. [The manual](../docs/design/identity.md#recovery) describes it |

The cost is that two dead computers can be given up in place only in a cluster of six or more. In a smaller one, every client must be given a new id. These options were argued, and only the last was built.

## Choices within `fork`

- **Groups with a majority among the survivors are kept.** Salvaging everything would be simpler, but it passes all the records through one command and into one group. That could not move a large cluster's disks to new computers.
- **A node restarts itself in the new cluster, with `exec`.** Every connection, the mark and the watermark carry the id. A new process image has none of the old ones, and keeps the pid that a supervisor watches.
- **A node with `--leave-cluster` is silent** in the old cluster, so the plan that the operator agrees to stays true.
- **An interrupted run is repeated under another id.** Two copies of a half-forked disk could otherwise make two clusters with one id. So the machines of one run may be in several clusters, and the roster records the line of those.
- **One machine alone becomes a cluster of one,** which cannot grow. Spares are therefore founders, and do not join afterwards.
- **A cluster in format 7 can only fork.** It has no electorate, and cannot get one while machines are dead. Keeping the old recovery for it would have kept all the code for rivals.

## What was deleted

`roster/identity/lineage.rs` is gone, with the rule by which the holder of an abandoned claim stood aside, the advice to add a spare, and the instruction to start old members one at a time.

The list of runs stays in the roster, and its head in every envelope. Entries and messages of format 7 hold both, and the head also keeps a machine from acting on a recovery's results before it has that roster. One test of five lines,
`has_other_recovery`, still keeps apart two recoveries that an earlier release ran. Standing aside stays for rosters whose histories have forked through rollbacks.

## What we got wrong

- **The first `fork` took every disk as proven, as a mark would.** In `rule9-image-and-lost-disk`, an image and a laggard then elected a leader, and overwrote a write that the third survivor still had. Each replica now gets the end of the newest intact log among the
  survivors, and neither counts nor votes for less. A plain `vouch` would have depended on which report arrived first.
- **An edition does not say what a roster holds.** The claim of an abandoned run has a high edition, and may lack a later revocation. So rosters are compared by epoch first, an elector refuses such a claim, and the next run begins an era above it.

## Measurements

Each is one run of a debug build on a busy box. All nodes were killed, their marks and watermarks were removed, and the command that `status` printed was run. Depots were of very uneven size.

| Survivors | Records | Kept | Of those, salvaged | `fork` took |
|---|---|---|---|---|
| 1 of 3 | 1,000 | 1,000 | 1,000 | 5.6 s |
| 4 of 9 | 200,000 | 140,324, which is all that their disks had | 65,750 | 8.0 s |
| 24 of 24 | 200,000 | 200,000 | 0 | 5.6 s |

The first two include five seconds of waiting for the absent machines. The clusters that lose a majority in seeds 0 to 770 broke no promise. Seed 180 failed at first, because the simulated operator left `--leave-cluster` on a machine
that was then restored to the old cluster, and still waited for it.

## What is left

Two members that were named as `--stopped` and run on behind a partition still serve clients that have not heard of the recovery. That is the second case of [the fault model](../docs/fault-model.md#what-no-protocol-can-cover).
`17-retired-majority-answers.py partition` shows it, and `fixed/17-recovery-number-is-refused.py` shows that it is detected and reported.

## Promises that were rewritten

| Id | Old text | New text |
|---|---|---|
| D56 | A recovery exits with 3 and changes nothing if a named machine is silent, a named group has a sound majority, or another group is not serving. | A recovery exits with 3 and changes nothing if no write quorum answers, an absent member is not named as stopped, a named machine is silent, a named group has a sound majority, or another group is not serving. |
| D59 | When two recoveries meet, the machines that started later stand aside, keep their data and refuse every request. | Any two recoveries of one cluster meet. With fewer survivors, `fork` makes a new cluster, with which no machine or client of the old one can mix. |

## Tests

The scripts `rule11-fork-*`, `sim/recovery_quorums.rs` and `processes/fork.rs` are new. The last forks a secure cluster, an interrupted run and the directories of `53923e61`. Three planted bugs show that the scripts fail without the quorum, with a word for a lost disk,
and with two histories merged. The seeds that lose a majority now fork when `status` says so, are interrupted, and bring the dead back together, sometimes beside a survivor that was rolled back. One seed in twenty does so in format 7.

## Replaced tests

Each of these accepted a loss on fewer machines than a write quorum, which is now refused.

| Test | Now |
|---|---|
| `known-17-survivor-loses-every-trace`, `known-17-survivor-is-not-listed`, `rule11-loss-is-accepted-on-a-newcomer` | `rule11-survivor-loses-every-trace` and `rule11-no-loss-is-accepted-on-a-newcomer`, which pass |
| `known-17-old-members-are-vouched-for`, `rule11-two-dead-and-a-spare` | `rule11-fork-with-two-spares`, in which the loss is refused and the old members cannot reach the new cluster's clients |
| `rule11-power-fails-as-a-newcomer-is-admitted`; in `unsalvaged.rs`, the recovery on a forgotten disk | The same story ends in a refusal, and the old value is kept |
| `rule11-survivor-is-being-drained`, `rule9-image-and-lost-disk`, `rule9-lone-machine-reboots`, `hung_witness.rs` | They fork, and expect the same records |
| `rule12-copy-needs-more-than-a-witness-that-may-be-wiped`, two tests in `processes/reboots.rs`, three of the census | They expect the advice to fork |
| Fifteen `rule11-` scripts; tests in `no_operator.rs`, `roster_proof.rs`, `salvage.rs`, `unsalvaged.rs` and `processes/recovery.rs`; `17-retired-majority-answers.py`; `03-other-history-outlives-a-loss.py`; the audit's recovery stories | They have more machines, so that a quorum is left. `roster_proof.rs` now asks that the survivor is among the unheard, since others are too |
| `sim/rivals.rs`, `processes/rival_histories.rs`, the audit's `rivals` and `forgotten-disk` | Neither side can accept a loss, and two sides that fork keep their own writes. The test of a proxy that outlives a discarded recovery has no successor, since a proxy keeps to one cluster id |
| The audit's `member-returns-in-time` | It pauses the command, which no longer waits for a spare |
| The unit tests of `lineage.rs` | Three in `roster/tests.rs`, for what is left of it |
