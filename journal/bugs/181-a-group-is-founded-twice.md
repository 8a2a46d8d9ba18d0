# Bug 181: a founder founded its group a second time

Seed 77000060 reported two leaders of one group in one term. The rule at fault is as old as the replicas.

## How it went

1. A founder's seat was given to another machine. The founder left the group and dropped its replica. The roster clears its list of founders only when a move has ended, and this one never did.
2. The two members that had the latest entries died, and the operator forked. The plan rightly listed the group as lost, but the command was interrupted.
3. The new cluster gave the founder its seat back. It had restarted since, so it no longer knew that it had dropped a replica. It was still listed as a founder, and so made the group's first state again.
4. The repeated fork counted that replica as intact, since it was not known to have lost data. With a member that lagged, it made a majority. So the group was no longer listed as lost, and went on without a whole term.

Without a fork the replica was unproven, and waited for every voter. But `vouch` would have covered it too.

## The mend

A later start founds a group only while no move of it is under way. Every move is shown in the roster from its beginning until the founders are cleared, so no founder that has left can pass that test.
The roster's own group is exempt, since only the first roster of an era can found it. The cost is that a founder which lost power before it had founded, and whose group has begun a move since, counts as an emptied disk.

| Other option | Against it |
|---|---|
| Clear the founder's start in the roster when it leaves | Every member applies such a change, so it could not reach format 7 |
| Keep the dropped groups on disk | It needs a new row, for a fact that the roster has already |

`races/founders.rs` fails without the change. The seed is listed too, though any change of timing gives it other faults.

When this landed, the listed seed 76002095 failed. That was [bug 165](165-a-copy-waits-for-its-own-vote.md).
