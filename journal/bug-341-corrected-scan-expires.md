# Bug 341: a scan that was corrected and then expired is restored with its old value

Status: partly fixed

## How it showed

An independent test of backups corrected 100 scans after one increment, and let them expire before the next. The restore claimed every write, and gave the first values.

## Cause

The correction leaves the cluster before any backup has read it.

## Fix

Only the claim is fixed. Each point notes how far retention may have got, and every command says that older scans are as the last increment before their expiry found them.

We found no way to have the value, and built none of these:

- Holding expiry back until a backup has passed would let a stopped job, or any reader, fill the disks and keep records beyond their retention.
- Dropping the expired records of each leaf that has changed would bring back bug 333. An emptied leaf merges with a busy one, so nearly all have.
- A list of the keys that expired after a recent write would be exact. It must last until the slowest backup has read it, and the cluster does not know its backups. It could only remove the old value, and not supply the new one.

## Test

`backup_losses::a_point_does_not_claim_the_writes_of_scans_that_may_have_expired`. It fails with `ddb46317`. The case `341` of the known issues shows the old value.

## Cost

None.
