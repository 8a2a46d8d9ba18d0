# A restart needs a majority of the machines

## The problem

After a power cut, nothing was served until every machine was back ([bug 79](bugs/79-half-of-the-machines-wait.md)), and of 300 machines one is usually dead. The wait guarded against a recovery on the absent machines, for which one survivor was enough.
It was not even safe: the word of one running machine ended it, although that machine might have missed the recovery too ([bug 17](bugs/17-retired-majority-takes-writes.md)), or a revocation ([bug 45](bugs/45-revoked-caller-at-start.md)).
We had argued that no fix was possible. The argument assumed recovery from one machine, which [we have given up](fork.md). [The manual](../docs/design/identity.md#restarts-and-quorums) describes the result.

## The options

Only the first and the last were built.

| A restart needs | Groups that serve after a power cut of 300 with one dead | Flaw |
|---|---|---|
| Every roster, or one running machine | None, until `vouch` (run with 20 machines) | As above |
| A majority, and a recovery needs a majority | | The two may share one machine, whose rollback hides the recovery (the planted bug `MajorityIsWriteQuorum`) |
| The roster's group | | Every range would depend on one group |
| A majority, and a recovery needs a quorum that shares two machines with it | 594 of 600 | A cluster of three or five cannot give up two machines in place, and one of three needs all three for a revocation |

If each of 300 machines polled the others, there would be 44,850 connections. One collector needs 299. That is arithmetic: we did not run the first at that size.
Up to 16 electors, each polls for itself, which needs no search for a collector.

## Measurements

**In the simulator,** 594 of 601 groups, counting the roster's, served 0.2 s after 299 machines had started. CI runs that, in four seconds of processor time.

**On real processes,** `local up` started 300 nodes of a debug build, which took 200,000 records. All were killed with SIGKILL, their marks were deleted, and 299 were started at once.
The page cache was kept, so this is a power cut only to the proofs. They had 16 cores of a busy machine, whose load was 60 to 70 on 32 cores. The times are from the first launch, by the nodes' logs.

| Dead node | The 151st node runs | The last runs | 98% of the groups have a leader | Groups serving, by `status` at 17 s |
|---|---|---|---|---|
| 137 | 0.8 s | 1.6 s | 3.3 s | 594 of 600 |
| 0, a member of the roster's group | 1.2 s | 2.5 s | 4.5 s | 594 of 600 |

In the second run the roster's other members also waited for the dead one, or for `vouch`. Once it had been started, all groups served, and a scan gave the same bytes as before.
**An earlier run missed the ten seconds.** At a load of 130, launching the nodes with one `local start` each took 14 s. A node among the first had passed its check at 4 s, and the first `status`, which ended at 25 s, found 594 groups serving.

**The audit's stories** `power` (twice), `power-watermark` and `cold-outage` held, and read their records back. `chaos` read its records back in all three runs, and held in two. In the other it was blamed for refusing expired puts, and `reboots` once ran a command that was only a note's text. Both were faults of the check (see below).
`power` and `chaos` still use `vouch` where a reboot meets a lost disk.

## What the simulator checks

In every run, an epoch counts as established once a write quorum of watermarks has it, and no later start may pass its check without it. That is not demanded after two rollbacks, or of an image from a cluster of one.
The theme `Electorate` mixes joins, drains, new computers, revocations and an upgrade with partitions, and then restarts the machines that know least on old disks. Seeds 0 to 799 gave no violation in that theme.

Nine planted bugs are each caught by a script: `HalfIsReadQuorum`, `MajorityIsWriteQuorum`, `QuorumOfOldListOnly`, `QuorumOfNewListOnly`, `ElectorateChangesAtOnce`, `ElectorsAreAddresses`, `ElectorForgetsPledge`, `OldAnswersCount` and `OneVoterClears`.
We did not count how many of them the random seeds would find.

## What we got wrong

- **The check hid other rules from their tests.** Among three machines, a copied disk and one member are no majority, so scripts that expected a refusal got one for the wrong reason. The planted bug `VouchCoversACopy` went unnoticed.
  We then asked `status` after 82 refusals in the scripts, and at 11 some machine was waiting for a majority. Those scripts now have bystanders. The audit's `stale-proofs` has three machines, and may have the same weakness.
- **A drain of all founders was refused** just after their successors had joined, because its plan could not empty an electorate that the newcomers had not entered yet.
- **A cluster of two cannot replace a computer.** Its read quorum is both, so one lost watermark stops it until `fork`. One of the first 100 seeds met this. Letting the other machine's word do would bring back the flaw of the old check, so we kept the refusal.
  Such a cluster can no longer be founded, but a fork of two survivors makes one.

## What is left

A revocation cannot reach a node that is cut off or empty, so two cases of bug 45 are still expected to fail. The check of format 7 stays until that format is dropped.
A node that is stopped beside an absent member says what a restart would need, but it does not count the machines that are away. `status` does.

## Rewritten promises

| Id | Old | New |
|---|---|---|
| D22 | With `--trust-watermark`, any two members of a group serve a few seconds after they have started, also after a power cut, with no operator. | With `--trust-watermark`, any two members of a group serve a few seconds after they and a majority of all machines have started, also after a power cut, with no operator. |
| D24 | After a restart or a power cut of the whole cluster, every group serves once all its machines are back. | After a restart or a power cut of the whole cluster, every group serves once its own members and a majority of all machines are back. |
| D84 | Once `cert revoke` has returned, the name is shut out of every machine that is up, a second later out of every proxy, and out of a machine that restarts. | Once `cert revoke` has exited with 0, the name is shut out of every machine that is up, and a second later out of every proxy. A machine that restarts answers a client of that name nothing but `status`, and that only until it has heard a majority. |

## Replaced tests

| Test | Change |
|---|---|
| Every script, test and story that ran `vouch --roster-only` | It gives no word. Most scripts wait until the check has passed by itself |
| Five `rule9-` and eleven `rule12-` scripts of three machines | They have six to twelve, so that the refusal is the disks'. In `rule12-copy-meets-one-voter-after-the-other`, m1 and m2 swap roles. Two that forked now accept the loss |
| `rule11-unmounted-disks-return` | It gave a false word for the roster. It now demands that the two do not pass their check |
| `known-79-…`, `known-17-word-of-a-machine-that-ran-on-unaware`, the case of bug 79, and `admin` and `scanner` of bug 45 | They were expected to fail, and must now pass. For bug 45, a refusal for want of a majority counts as a refusal |
| `roster_proof.rs`: the tests in which one running machine or a word was proof, or all machines were needed | They demand a majority, and that neither a word nor one machine helps. Two tests keep the rules of format 7 |
| `old_rosters.rs`, on a retention that was switched off | It restarts a majority of the machines, and not two of nine. The roster's group still has none |
| `reboots.rs` and the case of bug 15, in which two of three waited for a word | They must serve without one. A test of 18 nodes checks the refusal and the log |
| `access/revocation.rs` | `cert revoke` beside a dead machine of three must exit with 4, and a lone node must refuse `vouch` and a recovery |
| Seeds of the theme `Outage` | The survivors all restart only if they are a majority |
| All seeds | A cluster that has lost one of two electors may stop. Its history is still judged |
| The audit's judge | It excuses a promptly failed put whose key a retention had already let go (`TestExpiredPuts`) |
| The audit's `advice` | It no longer takes the bare words `rightlink vouch` in a note for a command |
| `82-newcomer-loses-power.py emptied` | It demanded that three of four machines wait for the fourth. They are a majority, so it demands that they serve the record |
