# Bug 41: `restore --merge` kept values older than the backup's, in silence

Status: fixed by [the fourth attempt](../merges.md), which replaced the code described here

## How it showed

An outside review recovered from a survivor that had been down, and then ran the advised merge. All 1,000 keys kept their reverted values, and the command said only that the cluster "already had" them.

## Cause

The merge compared the values, and discarded the result.

## Fix

It warns how many keys have another value than the backup's, and names the first and the last. The operator's guide gives the steps that bring the backup's values back.
It still keeps the cluster's values and exits with 0, as it promises: records carry no version, so it cannot tell which value is the newer.

## Test

`backup::a_merge_says_where_it_kept_a_value_that_differs_from_the_backups`. Without the fix there was no warning.

## Cost

None.

## Second reading

An independent reader read the change and found no fault, but ran no cases of its own.

## Reopened

A review of the journal held that a warning is no fix: the older values stayed, and a script saw exit code 0. A merge now exits with 1 if it keeps another value in a range that a recovery put at risk.
`backup_claims::a_merge_fails_if_it_keeps_a_value_that_a_recovery_may_have_set_back` shows that, and fails with `ddb46317`. The audit's check of a merge of remains now expects that code along with that message.

The older value still stayed. A recovery gives the salvaged records new revisions, and a backup holds none, so nothing says which value is newer. Overwriting would destroy a write that was made
after the backup and that the survivor had. A fix needs the recovery to keep the survivor's last revision for each range, and a merge that may overwrite, which it promises not to.

## A failed attempt

We built that. The roster listed, for each piece that a recovery adopted, its keys, the survivor's newest revision among them, and the last revision that the adoption gave.
If the backup's cursor of the change feed was past the survivor's revision, and the record still had a revision of the adoption, a merge replaced it with a conditional put.
The list had 16 KiB, enough for some 300 pieces of up to 128 KiB, so it served neither a large recovery nor a fork.

We took the later cursor for proof that the backup had all the survivor's writes, and that was wrong. Revisions of two histories cannot be compared, and a merge replaced a newer acknowledged value with an older one ([bug 450](450-merge-overwrites-a-later-write.md)).
That is worse than this bug, so the attempt was undone. Another must show that the backup's history contains the survivor's.

We had also worked through three designs without the bound on the list.

| Design | Why not |
|---|---|
| Salvaged records keep their revisions | A reader that has seen the lost write would find a key's revision going back |
| All get one revision | The parcel index and the feed expect a group's revisions to rise with its log |
| They get multiples of a power of two, which writes skip | A fill's rows, and the revision that a write is told, rely on consecutive numbers |

## The second attempt

The list is back, and a merge now compares histories (`archive/provenance.rs`). A leader's status has the hashes of its last 16 terms, and a backup stores those beside its cursor, which has a receipt for each key.
The roster already keeps how each salvaged log ended. If that end and the receipt both lie on those terms, in that order, then the backup's history begins with the survivor's whole log, and its value is no older.
A full copy must pass that test at its start and at its end, since it may have been resumed after a rollback. A record that the backup has spared, or that may have expired between two links, replaces nothing.

To compare only the receipt with the log's end needs nothing new in a backup. But it fails after any election, and the survivor's death causes one whenever it was the leader.

The tests are `fixed/41-merge-keeps-a-value-that-was-set-back.py`, whose three variants failed without the fix, and `a_merge_replaces_what_a_recovery_set_back_and_fails_if_it_keeps_another_value`.
With only the comparison of histories taken out, the case of bug 450 fails again.

It costs up to 16 KiB in the roster after a recovery, and up to about 200 bytes for each group in a status and in each link. A following backup takes one more census after an election. D69 has an exception again.

That attempt proved nothing after a fork or a large recovery, before `upgrade finalize`, for a partial backup, or for keys that had moved.

## Why it was undone too

An independent test of it showed two losses and a refusal:

- A survivor was fetching a copy, while the other two members went back to images and were backed up. The proof went by its log, but the fetched leaves were later than that. The merge replaced about 1,100 confirmed values with older ones, in four runs of four.
- After a second recovery and a correction of the clocks, a new write had a revision below the first recovery's, and the merge replaced it.
- A merge through an add-only proxy stopped at the first value that it might not replace.

We mended the last two, by emptying the list at each recovery and by keeping a refused value. Then the first was found. Both attempts have now destroyed data in a way that their authors had not ruled out, whereas the bug destroys none and says so. So the code and its tests are gone, and a merge again replaces nothing.

## Why no merge is always right

A key has one value, so whatever brings the backup's back removes the survivor's. That is so whether a merge does it, or the recovery reads the backup before it serves. And for a backup that a released program has made, two runs cannot be told apart:

| | First run | Second run |
|---|---|---|
| All three members have the key's value `a`, and disk images are taken | yes | yes |
| `s` is written, and the survivor then stops | yes | yes |
| The other two | restart, and keep `s` | go back to their images, and are vouched for |
| They take writes, until their log and revisions are past the survivor's | one puts `a` again | none is of this key |
| They are backed up and lost, and the key should end as | `a`, the last write | `s`, the last write, of which this is the last copy |

The survivor's disk is the same in both, and both backups have `a` with no revision of its own. Their cursors name a place in a log that the survivor never saw. A vouch makes the term leap, but so does one that loses nothing, which the first run may have too.

Backups that stored each record's revision and history could tell these two apart. That was the second attempt's idea in a costlier form: it would help no existing backup, and it would again have a merge overwrite on the strength of a proof about every way in which a survivor gets its leaves.

The remedies that destroy nothing exist already. Both values survive, one in the cluster and one in the backup, and the merge exits with 1.

An independent reader objected that this shows only that no merge is right in every run. The second run takes two rollbacks, and the usual one, a stale survivor beside a later backup, takes none. A merge could also first save each value that it replaces, so that a wrong proof would destroy nothing.

## The third attempt

It is the second with four changes.

- **A merge first saves what it replaces** (`restore/replace.rs`). It finishes a partial backup of those values inside the backup's place, reads each part back, and only then makes its conditional puts. If it cannot write there, it replaces nothing. So a wrong proof now leaves both values, as the bug did.
- **A survivor's log counts only if all its leaves come from that log.** One with an unfinished copy, or beside a stash, proves nothing. Nor does a stranded handoff. Each entry of the list names the log of its own survivor, and not the group's newest.
- **The list has the very revisions that adoptions gave,** and no upper bound. So neighbouring adoptions can share an entry although clients wrote between them, and 16 KiB hold about 3,000 of them, where they held 300.
- **The proof has two independent halves.** Some receipt of the survivor's group must lie on a log that begins with the survivor's, which shows that there is one history. Within that, the key's place in the feed must be past the survivor's newest revision. So it holds after a fork, and for keys that have moved. At first we asked for the key's own receipt, and replaced only 846 of 5,001 values after an import.

A full copy asks the leaders for their terms when it ends, and a link only those that have had an election since the last one.

**Test.** The seven variants of `fixed/41-merge-keeps-a-value-that-was-set-back.py` fail without it, and the case of bug 450 still passes. The scenario `rule11-unfinished-copy-is-salvaged` demands that nothing is listed.
We also killed a survivor under load, corrected 15,000 keys, and wrote about 250 of them again during the recovery. In two runs no such write was replaced. The first brought back all the other values, and the second, with shards, 8,630 of 14,714. We did not trace why the rest had no proof.

**Cost.** It takes up to 16 KiB in the roster after a recovery, and about 200 bytes for each leader in a status. A link waits up to two seconds for terms after an election. A merge writes into its backup's place, and D69 has an exception.

## What the third attempt left

A leader that fails under load may have logged entries that its group then replaces. Its log is then no prefix of the backup's, just as in the second run of the table above, and only a rollback, which nothing records, tells the two apart.
There is also no proof before `upgrade finalize`, from `remains`, after 16 elections, for an earlier run of a recovery, or beyond the list's room. The merge then keeps the value and exits with 1. `41-merge-without-a-proof.py` shows that.

An independent test of the operator's tools showed three more cases, which we have not tried to fix. Each ends with exit code 1, and destroys nothing.

- A backup that reaches only a proxy cannot ask the leaders for their terms, and gives up after two seconds without a word (`backup/terms.rs`). The merge kept 15,000 of 15,000 values, and none in the control.
- A survivor that was stopped cleanly just after 15,000 puts had no proof for any of them, or with shards for 6,552 to 10,181. Three seconds' wait cured it. By the code, a restarted replica makes a stash for a handoff that it applies, and `has_stash` is true for every group of that shard. That probably explains the 8,630 above.
- Once the merge of an earlier backup has replaced a value, the merge of a later one keeps it. The manual now says to merge the latest first.
