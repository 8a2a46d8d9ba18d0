# Bug 2: a store that went back applied entries that were never committed

Status: fixed

## How it showed

An outside review took one machine's index back by one checkpoint, to before a snapshot, and left its log. Five acknowledged writes then read as
their old values, under "All is well".

## Cause

The start saw that the log did not fit the store, and skipped its entries. But it still took the log's commit index, and so applied a deposed
leader's entries that the snapshot had discarded. A record of any later start also made it forget the misfit. The next snapshot kept the damage
([bug 3](03-forked-history.md)).

## Fix

The log names the term as well as the index of the entry that new entries follow, and of an entry that is committed. A record that does not fit
the store is a misfit, after which the group's log adds and commits nothing. Only a start that went on from this very store ends that.

## Test

`persist::recovery::tests::a_log_that_does_not_fit_its_store_commits_nothing` found index 12 committed without the fix.
`races::forks::a_store_from_before_a_snapshot_is_noticed_and_its_dead_entries_are_not_applied` runs the fault on three machines. With a restart in between, and the old replay, the loss went unnoticed. The simulator now draws
`Injury::StoreGoesBack`, which changes what each seed does.

## Tests that changed

The list from which seeds draw a disk's injury has one more, and none fewer.

## Cost

Format: two records of the log have a term more, and there is one new record.

## Second reading

An independent reader traced the replay through restarts, snapshots and dropped replicas, and found neither a missed misfit nor a false one. The added injury makes the seeds no weaker.
