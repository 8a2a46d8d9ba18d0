# Telling a backup why a record went

## The problem

Only a user's delete may remove a record from a backup. But a leaf remembers only that it has lost something, and the feed then sends all that is left of it. So one delete also took from the backup what had expired in that leaf (bug 333), and giving a leaf up looked like a delete (bug 337).

## The first answer: inferring it

Of these, we built the last. It went with formats 7 and 8.

| | Verdict |
|---|---|
| Tombstones in the leaves | They are exact, but must outlast the slowest backup, and need a new format of the cluster |
| Each leaf notes the ranges that expired or were given up | It needs a new format too, and the ranges grow as leaves merge |
| A link leaves those ranges out of what it replaces | It must do so for ever, so a record that is merged back could never be deleted |
| Refuse to continue after a leaf is given up | One damaged page would cost a new full copy |
| **A link says where earlier records are spared, by the roster and the audit trail** | It needs nothing new of the machines, so it works before an upgrade is finalized |

An act is in the trail before it begins. So the backup reads the trail after its pages, and reads the pages again if it finds a new act. It does so only when a page replaces a range or the roster has changed.

At first the backup took the trail's requests for their effects, which was wrong in both directions (bugs [437](bugs/437-refused-range-delete.md) and [438](bugs/438-retention-hides-deletes.md)). A request is now only a reason to spare a record, and what a retention has left is copied again when it ends.

We then had the trail record each committed step of a range delete, so that those could remove spared records. Independent tests broke each repair of that: six ways to miss a step ([bug 459](bugs/459-backup-obeys-a-range-delete-late.md)), a full copy that could not tell its order ([512](bugs/512-range-delete-during-a-full-copy.md)), and a horizon that went back with the clocks ([476](bugs/476-horizon-goes-back.md)). The backup was joining two sources that are read at different moments, and only one of them is replicated with the records.

## The second answer: groups report it

From format 9 on, every log entry that removes records notes its keys, its revision and its cause in the group's ledger (`state/removals.rs`). Checkpoints, snapshots and handoffs carry the notes. A page of the feed gives those that its reader has yet to see, as of the moment at which it was read. So a link learns of each removal once, from no clock and no trail, and also through a proxy.

| Also considered | Verdict |
|---|---|
| The notes are in the leaves | They would move with their keys by themselves. But expiry merges all of a depot's past into a busy leaf, whose row would carry thousands of them through every split |
| Log the clock with each expiry | It mends only bug 476, and still spares what was overdue and had not gone |
| Backups register, and expiry waits for them | It would also save corrections ([bug 341](bugs/341-corrected-scan-expires.md)). But any full copy may be continued, so each one that is left alone would stop expiry for good |
| One set of expired keys, in which a delete makes a hole | It needs no revisions, but no hole could ever be dropped |

An expiry's note reaches back to the start of its depot, and so replaces the last. At first it stopped at the start of the extent, which left a note for every extent that there had ever been. A follower would still put a range for each depot into every link, and a restore holds all links in memory. So it [condenses them as it reads](bugs/538-links-repeat-every-depot.md).

A backup that began before `finalize` changes over after a whole pass in which every page reported. It then treats the retention as ended, which spares all that may have expired unreported and copies again what is left.

## What it cost in format 9

The rationing below has since given way to [holds](holds.md#deletes).

The cluster does not know its backups, so the notes are bounded by room and not by time. An exact account for a backup of any age would need a key for every delete that was ever made.

| Cause | Room in each group | If a backup needs a note that was dropped |
|---|---|---|
| A range delete | 4 MiB | Records that also expired or were given up stay |
| The delete of one key | 256 KiB, or about 4,000 | The same |
| An expiry; a leaf that was given up | 4 MiB, or about 100,000 depots; 256 KiB | None is dropped. [Neighbours are joined](bugs/539-dropped-expiry-spares-live-scans.md), and only noted deletes remove the records that this spares |

A depot keeps at most 4,096 notes of each kind of delete. Half of the room goes to the newest notes, and the rest is shared evenly between the depots. So a range delete is dropped only after 4,096 more in its depot, or after 2 MiB of later ones in its group while its depot has more than an even share. No dropped note makes a backup lose a record.

Each delete takes an insertion into a map, and [a row of a checkpoint](bugs/540-notes-outgrow-their-bounds.md). Every reader of the feed is sent them, in at most half a page more. A handoff sends those of its run.

Before `finalize`, a record stays wherever a delete cannot be told from a loss. A retention is missed if it is set and lifted between two increments, and the trail folds both entries before the second, which takes 12,000 other acts. While what a retention has left is copied again, a delete of those records can be missed. After `finalize` that takes [an interruption](bugs/541-delete-during-the-changeover.md).
