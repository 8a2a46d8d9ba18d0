# An independent reading of identity, quorums, recovery, forks, receipts and the upgrade

Those parts were written side by side, and each was tested by itself. A model that had written none of them read the manual and the source at `01870ab4`, but not their journal entries.
It looked for what can lose an acknowledged write, answer wrongly, or refuse for good, above all where two parts meet. Every finding below was reproduced before it was mended.

## What was found

| Bug | Where parts meet | What happened | Mend | Test |
|---|---|---|---|---|
| 110 | Finalize, recovery | **A wrong answer.** Two members stopped after their directories were sealed, and before the roster changed format. Their loss was accepted. They restarted beside one machine that had been cut off, took its word as format 7 allows, and served the old value | A sealed machine takes another's word only once a majority has answered | `members_that_missed_the_end_of_a_finalize_do_not_serve_a_group_that_was_given_up` |
| 111 | Growth, restarts | Three machines grew to seven beside a dead one, and the change of electorate never ended. When a second founder stopped, five of seven could not restart, and only `fork` was left | [Laggards](#laggards) | `quorum-growth-beside-a-dead-founder` |
| 112 | Fork, restarts | The end of a fork reached the disks' rosters only with a checkpoint. After a crash, `status` called the fork unfinished, and gave a command with the old id, which the new address refuses. Nodes that still had the flag would have obeyed another run | A run ends only when every machine has synced its conclusion | `rule11-fork-stays-ended` |
| 113 | Fork, recovery | A fork went on from an abandoned claim, since that had the highest edition. It dropped a later revocation that eight of nine machines had | Rosters are ordered by their epochs first, as in a recovery | `a_fork_does_not_go_on_from_a_claim_that_was_overtaken` |
| 114 | Fork, format 7 | A status of format 7 has no tagged fields, so `status` could not see `--leave-cluster`. With every node waiting for a fork, it said that groups were electing, and gave no command | A machine that waits for a fork sends those fields | Seed 12164, and `a_cluster_that_loses_half_its_machines_before_its_upgrade_is_finalized_forks` |
| 115 | Recovery, a new disk | A watermark named an abandoned claim, and its disk was replaced. That elector could never answer again, nor be enrolled again | Once its roster is confirmed, it takes a new id | `an_elector_whose_pledge_no_roster_will_ever_meet_counts_again` |
| 116 | Finalize, a lost roster | `upgrade finalize` sealed every directory and then failed. That closed the way back to the release which could have accepted the loss under the same id | It is an obstacle, found beforehand | `finalize_seals_nothing_while_the_rosters_group_is_lost` |
| 117 | `status`, format 7 | `status` advised a fork, and so a new id for every client, where finalizing and then accepting the loss works | It says so first | `upgrade-may-spare-a-fork` |
| 118 | Fork, naming | A fork that failed referred to `status`, which the machines refuse under the old id | `fork` prints a `status` command that works | `two_sides_that_each_fork_keep_their_own_writes_although_one_was_interrupted` |
| 119 | Restarts, `--trust-watermark` | **A second history,** which the audit saw in the roster's group. The two seconds for silent voters ran out while most machines were still off. An image then elected a leader as soon as the restart check passed, before the members that were starting could answer | They begin when the check has passed. A member that is silent for longer is case 1 of the fault model | `rule9-trust-waits-for-the-restart-check` |

Bugs 111, 112, 116, 117 and 118 were first seen on real processes, and the others in the simulator. The two assertions in `processes/fork.rs` were written with their mends. The other tests were run before, and failed.
The control for 110 is `quorum-word-of-a-machine-that-ran-on-unaware`, the same story in format 8, which ends in a refusal.

The audit met bug 111 too, as a drain that never ended, and found that the `drain` which it advised was refused every time. A machine outside the roster's group referred commands to a former leader, and nothing
corrected its guess. It now asks that machine whether it leads (`a_command_is_not_referred_to_a_former_leader_of_the_roster_for_ever`).

## Laggards

The old list was dropped only when a write quorum of it had synced the joint epoch. In a list of three that is everyone, so one dead founder kept the founders' majority necessary for ever.

| Option | Verdict |
|---|---|
| Drop the old list on a majority | Unsafe. The silent elector and one rollback are a read quorum that has missed all later writes. `quorum-change-waits-for-the-old-electors` shows it |
| Keep both lists, and let restarts use only the new one | Not built. A joint change may be given another new list, whose quorums need not meet those of the first |
| Drop it on a majority, and count no write quorum until one of the silent electors has caught up or is removed | Chosen. Writes need exactly what they needed before, and restarts and drains no longer wait |

The simulator's clusters that churn the electorate passed for seeds 7800000 to 7800899. A loss still cannot be accepted beside a dead laggard that was never drained, and `status` warns of that beforehand.

## What did not break

On real processes:

- With TLS: a recovery after two disks were emptied in a power cut, a fork after every watermark was lost, and a fork of that fork by one machine.
- A fork with new computers at the old addresses, followed by a power cut. A fork of two, which then grew, drained those left behind, and had disks replaced while the old machines were started.
- `53923e61` stopped in turn, so that it may leave tokens, and then upgraded, finalized, rebooted and vouched for.
- The old tool's `--accept-loss` in a mixed cluster. It exits with 4, and a fork then keeps the records.

Six hundred random scripts mixed joins, drains, replaced computers, recoveries and interrupted forks with power cuts. None lost a write or gave a wrong answer. Nine stopped.
In the four of those that were traced, a cluster in format 7 waited for the `vouch` that it needs when all restart just after one has lost its watermark. Four more stopped with the same message. The ninth is below.

By reading only:

- No false alarm of receipts follows from a deposed leader, a change of witnesses, a fork, a recovery or a finalize that is half done.
- Electors that are excused one after another form no quorum without a real rollback.
- A computer that was replaced cannot outvote its replacement in a fork, since the other survivor's incarnations fence it.
- The two releases merge rival incarnations by different rules, but converge.

## Left as it is

- A second fork is refused if one survivor had not heard that the first had ended when its command was interrupted. The refusal says to leave that machine out.
- A plan counts a survivor's records before its log is applied. After a restart it said "0 records", and one was then salvaged.
- In the scripts, the first put of a client that had been idle through a recovery ended as unknown, with an id that its group no longer remembers. We did not check whether `53923e61` does the same.
- `a_dead_machine_erases_itself_though_all_that_it_knew_have_left` failed once on a busy machine, and its output was not kept. Twenty further runs did not reproduce that. Eight copies at once on eight cores did, in 2 of 24 runs:
  `local start` returned while its new node was still asking to join, so `drain` counted too few machines and refused. `local start` now waits for the admission, unless the cluster can admit nobody, and 40 such runs passed.
  We suspect that it drains before its three new nodes have joined.

## Two seeds

Seed 1000019 ("m1 has not left") no longer fails. A cluster of two that loses a watermark has no read quorum, and the simulator now takes that refusal for right.
Seed 7700105 is the same case among four machines: two that share no group changed computers before either was enrolled. The fault model refuses that too.

## Replaced tests

- **The seeds' verdict** accepts a refusal when half of a list of four has lost its watermarks, as it did for a list of two. The history is still checked.
- **The check of formats** passes over the requests to a machine that waits for a fork, since it now answers with tagged fields. What it stores or sends in a poll is still checked.
- **`quorum-old-electors-of-a-joint-roster`** held a change open with one of three away. It now takes two of four, and still catches `QuorumOfOldListOnly`.
  For the same reason `QuorumOfNewListOnly` is now caught by the new `quorum-change-needs-a-majority-of-the-old-electors`.
- **`a_drain_that_waits_for_a_dead_elector_says_so_and_ends_once_that_is_drained_too`** asserted the wait that bug 111 removes. Its successor asserts that the drain ends, and that a revocation is confirmed only after the dead elector is drained.
- **`only_an_elector_that_is_removed_and_gone_stands_in_for_one_that_has_synced`** could call a replaced elector not gone, which the caller never did. That rule is now inside the function. The test asserts it, and that an elector which was not replaced is waited for.

## A second reading of the laggards' rule

Another model read `e7b58307`, and found no fault of safety in it. A throwaway model of one roster's history had no violation in 4,841 random runs with 16,204 changes, and failed in 146 of 1,091 when laggards were ignored.
One rollback together with a removed machine that wakes can hide a revocation, as it could before. The manual had claimed too much there, and now states that bound. Format 7 and forked logs of the roster were not read.
