# Bug 318: the last copy of a write was overwritten with no report

An independent test of replication stopped a leader after a put, and restored and vouched for the other two machines. The leader returned, and the put was overwritten like a deposed leader's.
The log said that an entry is committed only with the next entries or checkpoint.

## What we tried

1. A machine that is stopping logs at once what is committed. That stays, and `rule9-last-write-is-kept-after-a-stop` failed without it. It does nothing for a crash.
2. We logged it at every tick too. That kept the write if the power failed 100 ms later, and not if it failed at once. Nor could any such record help a follower that never heard of the commit. We took it out.
3. The returning member cannot know whether its last entries were committed, but it can know whether Raft's proof that they were not still holds. That is the fix.

## The fix

A replica that goes on by `vouch` or `--trust-watermark` *leaps* to the next multiple of ten billion terms. A term needs no new format, and every message and entry carries it.
Before a replica gives up entries from before a leap, for an append, a snapshot or its dismissal, it *stashes* the leaves that they would have changed (`replica/identity/stash.rs`).
A stash is a halted replica with a number that no group can have, and it shares the leaves' pages. So `status`, `remains` and the checkpoints needed no change. The entries are overwritten only once a checkpoint holds the stash.

We did not keep the whole replica out of its group, as for another history. Most such entries were never committed, and a truthful `vouch` would have left the group with two copies until an operator came.

## Cost

If a member dies while it has entries that the others lack, and one of those is vouched for or trusted, then its return asks for `remains` although nothing was lost. The group serves with all three members meanwhile. About one seed in twenty had such a stash.
A machine that still runs an earlier release neither leaps nor stashes.

## Tests

The four scripts `stash-last-write-*`. The first was the known issue, and failed before the fix.

## A group that retires first

That left one case. If a drain retired the group before the member returned, no leader was there to show the leap. The replica was compared with the roster's ending only as far as it knew itself committed, and was dropped.

A group that has leapt now notes its last term in its ending. A replica whose last entries are from before that leap is dropped only if the ending has its whole log, and is otherwise kept for `remains`.
The term is written as one more entry of the ending's history, at an index that no log reaches. Earlier releases store and pass over it, so the fix works before `upgrade finalize`, unless the group's last leader runs one of them.

We did not demand the whole log of every replica. A leader that is merely killed often has an entry that nobody else took, and its return must need no operator.

`rule9-last-write-of-a-group-that-retires` was the known issue, and saved nothing before the fix. `rule9-last-entry-of-a-killed-leader-goes-with-its-group` shows that a plain kill still needs nobody.

## The simulator took a stash for an unproven replica

Seed 396 failed because a machine that had rebooted "has not proven its disk". All its replicas were proven. It had a stash too, which no mark lists, and `World::has_recovered` demanded that as well. It now passes over stashes.
