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
`backup_claims::a_merge_fails_if_it_keeps_a_value_that_a_recovery_may_have_set_back` shows that, and fails with `ddb46317`. The audit's check of a merge of remains now expects that code along with that message.

The older value still stays, as the case `41` of the known issues shows. A recovery gives the salvaged records new revisions, and a backup holds none, so nothing says which value is newer. Overwriting would destroy a write that was made
after the backup and that the survivor had. A fix needs the recovery to keep the survivor's last revision for each range, and a merge that may overwrite, which it promises not to.
