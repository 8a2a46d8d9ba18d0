# Bug 41: `restore --merge` kept values older than the backup's, in silence

Status: fixed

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
