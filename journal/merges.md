# Merging after a recovery

## The problem

Three attempts at [bug 41](bugs/41-merge-keeps-reverted-values.md) tried to prove that a backup's history contained the survivor's. The last one needed terms from leaders, a list in the roster and a survivor without a stash, and still often had no proof. A reading of the manual's caveats then found worse. After the runbook's recovery and merge, 100 keys that were deleted before the backup were back, and so were 100 that were deleted after the recovery, and the merge exited with 0. [Bug 412](bugs/412-recovery-stores-a-failed-claim.md) was shown to be undecidable, but the recovery decided it all the same.

## The design

Backups now store each record's revision, and their cursor says up to which revision they have every put and delete. The committed revisions of a key are in order, so a merge needs three things from the cluster.

| It must know | Where that is | What it costs |
|---|---|---|
| How late the salvaged state is | A *cutoff* for each range in the group's ledger: the revision up to which it is complete, and the one above which it has nothing. They differ where a survivor's log ran beyond its known commit. Each merge raises it, in the log entry that makes its changes | At most 256 KiB a group, and nothing before a recovery |
| Whether a client has written the key since | Salvaged and merged records get multiples of 1,024 as revisions, and writes skip those | One comparison for each write |
| Whether a client has deleted it since | The notes of deletes that groups keep for backups | Nothing new |

`recovery/merge.rs` has the rule, and a test that goes through all histories of one key with three writes, a replaced entry, two backups and a client. A key that the backup lacks counts as deleted if the backup is complete beyond the cutoff, so a full copy needs no tombstones.

A survivor no longer applies conditional writes beyond its known commit until the recovery gives it the operator's word (`replica/identity/uncommitted.rs`). Nothing is stored before that, so a restart forgets no doubt, and it works in format 9. A replica logs the commit of a conditional write at its next tick, or a survivor that was killed would doubt its last one however old that was.

## Options that lost

All were rejected on paper.

| Option | Why not |
|---|---|
| Each salvaged record keeps its old revision beside the new one | It changes the layout of records, pages and segments, and lookups pay for that. Absent keys need a cutoff for each range anyway |
| The new revision is the old one plus a constant | Each recovery would double the range of revisions |
| A cutoff alone, with the revision up to which records count as salvaged | A second merge could not tell the first one's records from clients' |
| The merge makes ordinary conditional writes, and then raises the cutoff | An interrupted merge leaves records of unknown age, and "absent" cannot say that a client has put and deleted the key meanwhile |
| A merge's entry holds only if its leaves have not changed | It would starve on a leaf that clients keep writing. The leader leaves out the keys that they have changed |
| Deletes punch holes into the cutoffs | It needs no notes, but keeps each delete twice |
| Every key that a backup lacks is in doubt | It is safe even against two histories, but then the commonest case needs an operator, who knows no more than we do |
| Only the leaves with doubts stay refused during a recovery | The levels above them cannot be rebuilt until every leaf has an owner |

## What we got wrong

- The exhaustive test failed at first. A record that the backup has with the same value must raise the cutoff too, or an earlier value from another backup replaces it.
- What the operator took from a backup was at first an ordinary write, so a merge of a later backup took it for a client's and passed over it in silence. It is now stored like any merged record.
- A backup from after the recovery at first never counted, which left out the records of a leaf that was given up later.
- An independent reader found that a fork or a restore between two recoveries ended the doubt about what the first had lost, if the survivor had been idle since.
- We built a search for a backup's last point before the recovery, so that a backup which had gone on would not hide the lost writes. Its test showed that no backup can be continued past a recovery, and we deleted it.
- A note for each key that a merge deletes would have pushed out the notes of clients' deletes, which later steps of the same merge need. The leader now notes each run of neighbours in a leaf as one range.

## Two histories

The rule above compares revisions as if there were one line of history. Four cases were left, and each showed on real processes at the first try.

| Case | What happened | Test in `tests/known-issues/fixed` |
|---|---|---|
| All disks go back, and the backup is of what followed | If the backup was further on, the merge removed the record that only the survivor had. If it was behind, the merge passed over its put and its delete, and exited with 0. Nobody had named that half | `41-merge-of-a-rolled-back-history.py` |
| Two members run on after the recovery | The merge kept what clients had written since, passed over the members' later put and delete, and exited with 0. A backup of those members did the same as their remains | `41-merge-of-a-majority-that-ran-on.py` |
| Remains end in a delete | The key was listed, and `--doubtful replace` exited with 0 and kept it | `41-remains-end-in-a-delete.py` |
| A deposed leader has logged a fill whose retry failed | The recovery stored its rows, and listed nothing | `412-recovery-stores-a-failed-batch.py` |

The first two are one fault: two writes were ordered that were not known to be on one line. A merge orders two kinds of pair, and each now needs its evidence.

- **The survivor and the backup** must have one *lineage* (`state/lineage.rs`). A group begins a new one when its term leaps, or when a voter claims an incarnation while a majority has claimed or is unproven. Nothing else can lose a committed write. It costs one log entry after a member's reboot or move, and up to ten bytes for each piece of a cursor.
- **A client's write since the recovery and a lost write** are in order if the backup ended before the recovery began. A machine's remains cannot show when they ended, so there such a pair is always listed.

Remains now list the deletes that their group has noted, with revisions. That tells a key which they deleted from one which never reached them, so `--doubtful replace` removes the first and keeps the second. Every fill in a survivor's uncommitted entries waits for the operator, as other conditional writes do.

These options were rejected on paper.

| Option | Why not |
|---|---|
| Compare the dates of receipts, which cursors already have | A date rises after any one reboot and spreads by handoffs, so on 300 machines most merges would doubt everything. It is also raised only on demand |
| Begin a lineage when a majority has claimed | The second rolled-back member may claim much later, or never |
| Leap revisions at each possible rollback, and compare only those that are close | Two histories that start from one image leap to about the same place |
| A list of the breaks, with the revision of each | It would spare the doubts after a harmless power cut, but handoffs would spread a thousand entries through the cluster |
| Date remains by the stamps of their last writes | The clock of suspended members stands still, so they would seem to have ended early |
| Remove every listed key that remains lack | A member that lagged lacks keys that nobody deleted |
| Mark only an add-only role's fills | A restore's fills are as conditional, since it falls back on puts that require absence. The mark would also need a new field in two protocols, which format 9 cannot have |

## What is left

- Format 9 cannot store a cutoff, so after a recovery there every difference is in doubt. Its remains carry no deletes either, since the last release could not read them. A seed found that we sent them all the same.
- A power cut that loses nothing also begins a lineage, since no disk can tell it from a rollback. A backup that has not been continued since then has all its differences in doubt.
- A recovery during an import lists the rows of its last batches, and needs `--doubtful keep`.
- A backup of members that ran on is told from an earlier one by its computer's clock. It also has no trace of a delete, so it cannot dispute a key that a client has put since the recovery. Merging that backup first can also hide the delete from a later merge of their remains, which need no clock and have it.
- Once a group has dropped notes of deletes from after the recovery, every key that it lacks is in doubt. Those notes have one bound for the whole group.
