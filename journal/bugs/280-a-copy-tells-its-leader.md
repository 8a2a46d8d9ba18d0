# Bug 280: a copy still waited for a leader that waited for the copy

The seeds 97000325 and 98001517, and 98000170 with `--kind condition`, each ended with a group that had a leader and never served. No write was lost.
The first had been filed as a failed election and as bad advice from `status`. Both guesses were wrong: `status` says "electing" until a leader has committed an entry, and its advice was right for a group that should have recovered alone.

All three were [bug 165](165-a-copy-waits-for-its-own-vote.md) again. A copy had read a newer state than the new leader knew to be committed, and the leader could commit nothing until the copy had ended.
That bug's fix gave the copy up if the other replicas were no majority. But it counted learners, removed members, and voters that were stuck in the same way, so two copies could each rely on the other.

| Option | Verdict |
|---|---|
| Count more carefully | Not built. A replica with an empty disk does not know the voters, and the group would still be stopped for a whole new copy |
| [Give up after 2 s](../patches/count-unfit-leaders.patch) | It needs a threshold, and loses the copy too |
| **The copy names the newest state that it has read, and the leader commits up to there** | Chosen. The count is deleted, and the copy is kept |

Some replica has applied that state, so it is committed. The leader compares the prefix's hash with its own log, commits, and answers once it has applied that much. If its log lacks the prefix, it answers at once, and
the replica gives the copy up, since that leader will never have it. Either way nobody waits for a vote.

The three seeds pass. The test of bug 165 now also demands that the copy is kept.

## What else the same seeds found

- **A copy queued one write of the store for each batch of progress,** without a bound, and fetches nothing while writes are queued. With batches of 3 KB and syncs of 8 ms, 11 MB took 12 s, and seed 98000105 of the feed and of the index
  ran out of time. The throttle and the read-ahead were suspected first. Progress now gathers behind a queue, as pages do. Real batches are 16 MiB, so real nodes hardly queued any.
- **The simulated disk divided by zero** when it damaged a segment without records (seed 98001816).
- **`status` printed a line for each stopped group,** 24 nearly equal ones with shards. Groups with the same cause now share a line, with their keys joined.
- **Bug 281: `fork` refused the command that `status` gave** (seed 98201348). A machine had been restarted for an earlier run while its drain ended. `status` no longer named it, but a survivor's old roster led the survey to it, which said
  to stop it and to leave it out. Such a machine serves nothing, and with newer rosters would never have been asked, so it is now passed over unless the command names it. `rule11-fork-beside-a-drained-machine` fails without that.

## Two judges made stricter

[A reader](../replaced-tests.md) had found both weaker than before. The judge of `status` now excuses a refusal for overload only if a member of the key's group reports one, where any machine would do.
The probe counts an overrun follower only while the leader's disk is slow or hung, and no longer when it is full or fails its reads. Some excuse must stay, since seed 76002095 showed that such a refusal is right.
