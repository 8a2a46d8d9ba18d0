# Bug 82: founders that lose power before their first sync need an operator

Status: fixed, since [a founder follows a caller from the cluster of its draft](../naming-the-cluster.md). What follows is from before that.

## How it showed

The simulator crashed all the founders within 300 ms of the founding, and 127 of 400 seeds needed an operator. On real processes with slow syncs, all three came back, no group served, and `status` advised accepting a loss. That breaks D24.

## Cause

A founder saved its identity before its first batch had left a mark or a watermark. Since the fix of [bug 4](04-old-disk-and-late-mount.md), a disk that nothing speaks for counts as one that may have forgotten, and two of those stop a group.
Syncing sooner would not have been enough: a founder that `init` has yet to reach looks like a lost disk too.

## Fix

`init` has two rounds. In the first, every founder syncs a *draft*: its first batch, with its mark and its watermark, but no identity (`server/src/identity/draft.rs`). Only when all have done so does any become a member.
If the power fails before that, the directories count as empty, and `init` can be run again. If it fails later, a member calls the others, and they join on disks that their watermarks speak for.

## Test

`founders_that_lose_power_as_soon_as_one_is_a_member_need_no_operator`, in `crates/cli/tests/processes/reboots.rs`, kills every founder when the first identity appears. Without the first round, its put is never served.
`founders_that_lose_power_before_any_is_a_member_can_found_another_cluster` covers the other side of that moment. The first replaces the test that was expected to fail.

## Tests that changed

`a_node_syncs_its_files_and_their_names_and_keeps_them_private` demanded that the identity was durable before the data's folder was made. It now demands the new order: the draft is synced before the identity is named, and that name before the member uses the log.

## Cost

Each founder opens its disk twice, and there is one more request for operators. An `init` that is abandoned leaves a mark and a watermark of no cluster behind.

## A machine that joins

A second reader found the same moment at every admission. Once a restarted cluster waited for every machine ([bug 79](79-half-of-the-machines-wait.md)), a power cut between a machine's admission and its first sync stopped
every group until an operator vouched. The newcomer had neither data nor a watermark, so it might have forgotten a recovery.

A node now syncs its start to the file `applications` before it asks to join, and removes the file when its first batch is logged. The roster says which start was admitted. If the file has that one, the machine is new, and its roster counts.
A machine that has lost its disk was admitted by a start that is not in the file, so it is still waited for. The file speaks for no replica. It costs three syncs, once.

The cases `listed` and `identity` of `tests/known-issues/fixed/82-newcomer-loses-power.py` are refused without the file. The case `emptied` covers the lost disk.

The simulator had no model of that file, so `all_machines_lose_power_and_return` failed with the seeds 71000024 and 71000150 on `1ab01a7`, where a real node would have served. It has one now, and `all_machines_lose_power_as_one_joins` aims at that moment.
The seeds' operator used to vouch for such a newcomer, and no longer does, which is stricter.

## Second reading

An independent reader found one moment that was left. `init` made a member of the lowest address first. If the power then failed, and the others' `--join` named only a machine that was still waiting, they ignored that member's calls for good,
since a node enters only a cluster that its seeds are in. It took a seed that knows itself under another name, such as a DNS name. `init` now begins with the founder that the most name.
`tests/known-issues/fixed/82-first-founder-is-no-seed.py` is refused without that. Founders whose seeds never lead to that one still need `--cluster-id` after such a cut, as their logs say.

By reading, the file `applications` is sound. It is removed only after the first batch and its watermark are synced, and before the member acts on that, so no machine that has answered a recovery has it. A machine that rejoins after losing its disk
writes one too, but the roster keeps the start that was first admitted.

Another reader read the order of the founders and found no fault. A founder that is named under an alias has its own seeds counted twice, but every operator counts alike.

## The advice for founders that wait

`status` took a founder that had only its draft for a machine with a lost disk, and offered `vouch --accept-loss`, although a restart with `--cluster-id` is enough.

It now asks a waiting machine which drafts it holds (`AdminRequest::Drafts`). While one holds a draft of this cluster, `status` advises that restart and asks for no word, since what else is needed shows only when the founder has entered.
A founder that is stopped, or has chosen another cluster, counts as before. No rule on which disks are believed has changed: the draft is still judged by its mark and its watermark when the machine enters.

`founders_that_only_wait_are_told_the_cluster_id_and_no_word_is_asked_for`, in `reboots.rs`, is told to accept a loss without this. It follows the advice until all is well, and also shows that a draft of another cluster changes nothing.
The two pairs of the case below served too, once the advice was followed.

The cost is one more kind of request, which a `reader` may send, and one more round trip to each waiting machine. A node of an earlier build refuses it, and gets the old advice.

An independent reader could not break this. On real processes, the advice made all well with 6 of 12 and 6 of 30 founders waiting after a power cut, with 3 of 30 after `init` alone was killed, and with a founder that repair had already replaced.
When the members of a cluster with a waiting founder lost their marks and watermarks, `status` withheld the `vouch` that they needed, and gave it once the founder had entered as advised.
A new `status` with earlier nodes, and an earlier `status` with new nodes, both gave the old advice. By reading, scanners and proxies may not send `Drafts`, and a `reader` learns only the ids of clusters.

## What is left

If the founders' seeds form separate islands, a power cut after the first member and before the others leaves every other island waiting. That breaks D24.
`tests/known-issues/82-founders-whose-seeds-lead-elsewhere.py` shows it with two pairs, and is expected to fail. Its control, in which all seeds lead to the first member, passes. `status` gives [the remedy](#the-advice-for-founders-that-wait).

A founder could follow a caller from the cluster of its own draft. We have not tried that, since a draft outlives an abandoned `init`, and could then take a machine into a cluster that neither `--join` nor `--cluster-id` names (D49).
