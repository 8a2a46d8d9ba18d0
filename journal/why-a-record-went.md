# Telling a backup why a record went

## The problem

Only a user's delete may remove a record from a backup. But a leaf remembers only that it has lost something, and the feed then sends all that is left of it. So one delete also took from the backup what had expired in that leaf (bug 333), and giving a leaf up looked like a delete (bug 337).

## The options

Only the last was built.

| | Verdict |
|---|---|
| Tombstones in the leaves | They are exact, but must outlast the slowest backup, and need a new format of the cluster |
| Each leaf notes the ranges that expired or were given up | It needs a new format too, and the ranges grow as leaves merge |
| A link leaves those ranges out of what it replaces | It must do so for ever, so a record that is merged back could never be deleted |
| Refuse to continue after a leaf is given up | One damaged page would cost a new full copy |
| **A link says where earlier records are spared, by the roster and the audit trail** | It needs nothing new of the machines, so it works before an upgrade is finalized |

An act is in the trail before it begins. So the backup reads the trail after its pages, and reads the pages again if it finds a new act. It does so only when a page replaces a range or the roster has changed. A spared record goes when the trail shows a committed step of a range delete over it, or the feed the delete of its own key.

At first the backup took the trail's requests for their effects, which was wrong in both directions (bugs [437](bug-437-refused-range-delete.md) and [438](bug-438-retention-hides-deletes.md)). A request is now only a reason to spare a record, and what a retention has left is copied again when it ends.

## What it costs

Where a delete cannot be told from a loss, the record stays. That is so for a single key which is deleted between two increments, if by the second it is old enough to expire or its leaf has been given up.
The same holds for the first deletes in a leaf that was to be given up, and then was not.

A range delete leaves spared records if its entries are missed. That is so in format 8, and for the oldest of thousands of steps between two increments. The log names no caller, so those entries are filed by depot, and a depot that has half of them has its own folded first ([bug 459](bug-459-backup-obeys-a-range-delete-late.md)). A summary cannot be obeyed, as its keys include the gaps between the steps. The records that then stay are only those which had expired or were given up.

A retention is missed if it is set and lifted between two increments, and the trail folds both entries before the second. That takes 12,000 other acts.
