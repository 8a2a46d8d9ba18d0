# Merging after a recovery

## The problem

Three attempts at [bug 41](bug-41-merge-keeps-reverted-values.md) tried to prove that a backup's history contained the survivor's. The last one needed terms from leaders, a list in the roster and a survivor without a stash, and still often had no proof. A reading of the manual's caveats then found worse. After the runbook's recovery and merge, 100 keys that were deleted before the backup were back, and so were 100 that were deleted after the recovery, and the merge exited with 0. [Bug 412](bug-412-recovery-stores-a-failed-claim.md) was shown to be undecidable, but the recovery decided it all the same.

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

## What is left

- If both copies of a group were rolled back and the backup is of that other history, a merge can remove a record that only the survivor had. It is in `replaced-ID`. The case of [bug 450](bug-450-merge-overwrites-a-later-write.md), in which the backup has an older record, is in doubt.
- Format 9 cannot store a cutoff, so after a recovery there every difference is in doubt.
- A fill counts as plain puts. If an add-only role's fill is replaced and its rows are then denied, a recovery from that leader stores them. To doubt all fills would list thousands of keys after any crash during an import, and `--doubtful drop` would then give up confirmed rows.
- Once a group has dropped notes of deletes from after the recovery, every key that it lacks is in doubt. Those notes have one bound for the whole group.
