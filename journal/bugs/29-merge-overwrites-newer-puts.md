# Bug 29: `restore --merge` overwrote puts that were acknowledged while it ran

Status: fixed

## How it showed

An outside review uploaded keys during a merge of the same range. About half of those acknowledged puts ended with the backup's value, and the merge exited with 0.

## Cause

`restore` scanned a whole part, and then sent a plain put for each key that was lacking. It also sent a put again under a new id when its outcome was unknown, which made it a second write.

## Fix

Every restore stores its records with a put-if-absent (`ops/records/put_if_absent.rs`). A replica cannot read its disk while it applies the log, so the leader looks at the leaf, reading it if need be,
and its command carries the finding. The leader waits while one of its own unapplied proposals may store the key, so the finding is exact for the command's place in the log.
A condition on the leaf's last change, as merges of leaves use, was rejected: pipelined puts to one leaf would have voided each other.

A put in doubt now keeps its id for the whole of the command's patience. If it is still in doubt then, `restore` exits with 4.

## Test

`backup::a_merge_keeps_the_puts_that_are_acknowledged_while_it_runs` freezes a merge between its scan and its puts. With plain puts, the cluster ended with the backup's values.
In `races/at_most_once.rs`, five tests cover a put that is logged and not applied, two puts-if-absent together, a leaf that is only on disk, a deposed leader, and a retry.
All but the deposed leader's failed with `Written` when the leader ignored its own proposals, took an unread leaf for empty, and forgot its first answer.

## Cost

The client protocol gains `put_if_absent` and `kept`, for `restore` alone, and the log gains a command. A restore reads each leaf that it writes to, which its scan did already. Restoring a million records took as long as before.

## Second reading

An independent reader gave the simulator puts-if-absent that race with puts and with each other, through faults, splits, merges, moves and cold leaves (`sim/src/seed/contest.rs`). They run in clusters of their own,
so that the other seeds stay what they were. `a_put_if_absent_overwrites_nothing_through_faults_splits_merges_and_moves` fails at once if the leader ignores its own proposals, or takes an unread leaf for empty.

Of about 1,400 seeds, none overwrote a record. Seed 1259 was reported as stuck. Its tree was still merging interior nodes when the judge began a reading that took 24 of its 30 seconds, and it passes if the judge may read again.
