# Bug 338: an increment vouched for a backup that lacked a file

Status: fixed

## How it showed

An independent test of operations in the field removed a part. `--incremental` said that the backup had every write, and told the cluster that it was fresh.

## Cause

Only missing links were looked for.

## Fix

An increment stores its changes, and then fails if a file of the base or of any link is missing. No backup is reported unless every share has all its files. A follower checks before each report, on another thread, and warns.

## Test

`backup_claims::a_backup_that_lacks_a_file_is_not_called_complete_or_fresh`. It fails with `ddb46317`.

## Cost

An increment reads every link that has not been pruned. A follower does so once, and lists the backup every minute. Only `--verify` finds a part that is there but damaged.
