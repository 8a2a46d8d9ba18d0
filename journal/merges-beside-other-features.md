# Merges, holds and revisions beside other features

An independent test read the code of [merges](merges.md), [holds](holds.md) and [the base of revisions](bugs/456-restoring-computers-clock.md#revisions-stop-following-the-clocks), and staged its suspicions on three real processes. All five finds came from the reading. Each is a variant of `tests/known-issues/fixed/41-merge-beside-other-features.py`, which failed before its fix while its control passed. In the first four, the merge exited with 0.

## What broke

| Variant | What happened | Cause | Fix |
|---|---|---|---|
| `restore` | The survivor had missed a restore. The recovery gave out revisions 30 billion below the lost ones, and the merge brought back none of 100 records | A restore takes the base to the time of day, far above the ceiling. That change was lost with the roster's group | Founding that group again also passes the time of day |
| `resumed` | A backup began before a loss, and was finished after the recovery. Its merge deleted all 100 records that another backup had brought back | Only a record's revision showed that a range was read after the recovery, and an empty range has none | The copy moves its cursor past each page of a later epoch |
| `fork` | After a recovery and a fork, the merge brought back none of 100 records | A doubt needed the survivor's counter to have passed the roster's base, which a fork or a restore raises without it | The doubt no longer asks that |
| `plain`, `undelete` | A recovery left the cluster empty, and an earlier backup was restored. The merge of a later one kept the old value and a deleted key | What the first command stored counted as clients' writes | It stores as lost history whatever a merge would add |
| `expired` | A merge deleted two keys, and a newer backup then dropped the 10 expired scans between them | One note covered the run of both, and a backup obeys a note for the records that only it still has | A run ends at keys that the group has lost by itself |

The audit found a sixth (`fixed/41-remains-end-in-a-delete.py`). A machine's remains claim no revision for a leaf whose last writes they do not know to be committed, so a merge passed over every delete in that leaf. A key that they lack there is now in doubt. `--doubtful replace` removes it only if [the remains know of its delete](merges.md#two-histories), since the cluster's record may be the later.

**Which clock a recovery reads.** It takes the earlier of its computer's and the machines' lower median, and waits for none. So it goes ahead only if both are fast, and if either is slow, it has the ceiling as before. A slow one matters only when every survivor has also missed a restore. The merge then lists the backup's later records as in doubt. We rejected a restore that waits until a quorum has its base, since two lost disks of three are that quorum. Sparing the base in a merge of the cluster's own backup would have left the case of any other backup open.

## What held

- A delete, a range delete and `expire` of keys that the recovery had already lost, and an import of the salvaged value, all outlast a merge.
- Four merges of three backups at once, one of them pruned, while one merge was killed in each round and a node restarted. Some 14,000 keys ended right, in two runs. A merge that another overtakes can list keys as in doubt, and its next run settles them.
- Late uploads, corrections, deletes and moves under a retention of 15 s, with prunes and with increments that were doubled or killed. The restored records equalled all that was written and not deleted. That was run once each with two shares, with a backup that `49cb1986` began before a rolling upgrade, and with `--follow` throughout that upgrade.

A `backup --follow` of `49cb1986` goes on after `upgrade finalize`, and takes no hold. It missed 16 scans and a correction, and its points name that exception as they used to. So the changelog says to restart it.

Encryption, S3, nodes with several shards, damaged leaves and the doubts of a recovery were not staged.

## Tables and lineages

A second independent test read [the lineages](merges.md#two-histories) and [the leap of revisions](revisions-after-rollbacks.md), and played random histories on three real processes.
Each had puts, deletes, range deletes and atomic writes in three tables, with one or two shards and a full or a continued backup. The survivor lagged, was ahead of the backup, or was of a history that had been rolled back. Clients then wrote again, and the merge was compared with a ledger.

| What happened | Cause | Fix |
|---|---|---|
| A table was dropped after the recovery. The merge made it again with all its records, and exited with 0. If the name had been used again, the new table got them | Tables go by name, and only keys that keep their place were compared | A table that this cluster has dropped is left out if a recovery put its keys at risk, unless `--table` or `--undelete` is given |
| Keys in doubt were listed with the table's twelve bytes of prefix, and without its name. A recovery's list had the same fault | The list was older than tables | Both name the table |

The test is `fixed/41-merge-beside-tables.py`. With the fixes, 30 histories of 30 ended as their ledgers said, and no revision came back with another value. The drop is recognised only by the ranges that the roster lists, which are those of the last few recoveries.

The same person staged these once each, and all held:

- A revoked admin tried every node while one that had been drained dead returned, returned again from an image after its farewell, and returned after `drain --gone` into a cluster that was restarting. Two `drain --gone` ran at once.
- The last frame of each log was damaged or zeroed after a power cut of all three machines. The write was read back. With the watermarks damaged too, or the logs two writes short, the cluster refused.
  A damaged value of 65,000 bytes came back too, although [the watermark](one-wait-for-the-disk.md) cannot hold its frame. We did not find from where.
