# Bug 41: `restore --merge` kept values older than the backup's, in silence

Status: partly fixed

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
`backup_claims::a_merge_replaces_what_a_recovery_set_back_and_fails_if_it_keeps_another_value` shows that, and fails with `ddb46317`. The audit's check of a merge of remains now expects that code along with that message.

## Replacing the older value

A recovery gives the salvaged records new revisions, so nothing said which value was newer. In format 9 the roster now lists, for each piece that was adopted, its keys, the survivor's newest revision among them, and the last revision that the adoption gave.
A backup has a cursor of the change feed. If that is past the survivor's revision, and the record still has a revision of the adoption, a merge replaces it with a conditional put. The test above shows that, and that an earlier backup and a later write are both respected.

**What is left.** The list has 16 KiB, and keeps the pieces that were written last. That is some 300 pieces of up to 128 KiB. Nor does it serve a fork, whose cluster is another, or a run that was killed before it had made its note. In those cases the merge keeps the value and exits with 1, as the case `41` of the known issues shows. Its control failed before the fix.

We worked through three designs without such a bound.

| Design | Why not |
|---|---|
| Salvaged records keep their revisions | A reader that has seen the lost write would find a key's revision going back |
| All get one revision | The parcel index and the feed expect a group's revisions to rise with its log |
| They get multiples of a power of two, which writes skip | A fill's rows, and the revision that a write is told, rely on consecutive numbers |

Keeping the two numbers with each leaf, through splits, merges and sealing, would end the bound. It was not tried.

**Cost.** After a recovery the roster, and each amendment of it, is up to 16 KiB larger. A merge no longer promises to overwrite nothing.
