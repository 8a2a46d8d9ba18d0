# Bug 341: a scan that was corrected and then expired is restored with its old value

Status: fixed from format 10 on, by [holds](../holds.md). The rest of this entry is from before them.

## How it showed

An independent test of backups corrected 100 scans after one increment, and let them expire before the next. The restore claimed every write, and gave the first values.

## Cause

The correction leaves the cluster before any backup has read it.

## Fix

For a correction, only the claim is fixed. Each point notes how far retention may have got, and every command says that older scans are as the last increment before their expiry found them.

Deletes of ranges and of single keys are obeyed from format 9 on, because [each group notes its latest](../why-a-record-went.md). Puts are too many for that, and a note of a value would outlast its retention.

We found no way to have the value, and built none of these:

- Holding expiry back until a backup has passed would let a stopped job, or any reader, fill the disks and keep records beyond their retention.
- Dropping the expired records of each leaf that has changed would bring back bug 333. An emptied leaf merges with a busy one, so nearly all have.
- A list of the keys that expired after a recent write would be exact. It must last until the slowest backup has read it, and the cluster does not know its backups. It could only remove the old value, and not supply the new one.
- The roster knows the time of the last backup, so expiry could hold back only the scans that are dated before it and were written after it. That bounds the space. But after a single backup such scans would stay for good, it knows only the newest of several backups, and a delete leaves no record to hold back.

No change to the backup alone can help. Take two histories, in which one or the other of two neighbouring scans is corrected, and both then expire. The leaves end in the same state, so an increment learns the same in both.
It must keep a wrong value in one of them, or drop a right one, which is bug 333. So a fix has to keep something of each such key beyond its retention, until every backup has read it, and for that backups would have to register with the cluster.

Registering does not suffice either. Let a backup have N scans, and then stop. Each of them is written again with a random value, and expires. The next increment can be right only if the cluster still has all N values, however long after their retention it comes. N is bounded only by the backup's size, since scans that expired long ago can be written again. So the cluster would have to keep expired values for as long as a backup is stopped, or refuse writes that it accepts today, or refuse to continue the backup. The last leaves the same old values in the only backup that has those scans.

## An attempt to refute that

A second reader looked for a gap in that argument, and found none for a backup that may stop. It holds for deletes too: any subset of N expired scans may have been deleted, which takes N bits, so bounded notes must forget some.

It does not cover a backup that keeps up. If removal lagged ten seconds behind the refusal of puts, `--follow` would read every correction. We did not build that. Removal already takes up to the 15 s that D61 allows, and the lag would help neither after an outage nor with `--incremental`.

The part about an interrupted increment had nothing to do with the argument, and [is fixed](541-delete-during-the-changeover.md).

## Test

`processes/backup_holds.rs`, and in `backup_losses.rs` the two tests that name this bug.

## Cost

None.
