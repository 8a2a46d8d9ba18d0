# Backups that are continued

## The problem

Backups were full, local and unencrypted, and passed through one computer. A month of history is 50 TB, so a nightly one was out of reach. In a trial, a wrong delete could not be wholly undone, since the newest record was in no backup.

## The design

[The manual](../docs/operations.md#backups) has what users see. These are the choices. Only the chosen one of each was built, so the reasons are arguments and not measurements.

**The full copy is still made by scans,** and a cursor of the change feed is taken just before. Reading the full copy from the feed would have been one mechanism less, but a cluster of format 7 has no feed, and `--partial` and resuming
by gaps already worked. The cursor costs one pass that reads no records (`Client::present_cursor`). For a range that is down at that moment, it stands at the first revision, so the first link sends that range again.
It must not stand at none: the feed reports no deletes to a reader that has seen nothing.

**A link is one pass of the feed, sorted.** A feed that keeps asking could give a key twice in one link, and has no moment at which every key has been asked about. A pass has both properties for nothing.

**Restoring reads ranges through all layers.** We weighed three ways.

| Way | Why not |
|---|---|
| Replay the links oldest first | It overwrites, so it cannot run beside live data |
| Replay them newest first, with put-if-absent | It needs no merging. But it cannot tell a stranger's record from an older link's, which the check for a wrong cluster and the count of conflicts need |
| **Resolve a range at a time in memory** | Chosen. `restore` sees sorted ranges as before, and pruning is the same code with another destination |

Late uploads make a link's parts span long stretches of keys, so each range meets a part of every link. With 17,000 links a day that is quadratic. So a link's parts are of 1 MiB, and at most 32 MiB of them are open at once. More links than that are first merged
in a temporary directory, in rounds of 32 to 256.

**Computers share a backup by keys,** each with a chain of its own. The other design, one chain whose full copy several computers fill, needed them to read each other's parts, and would not have shared `--follow`. The division is fixed when the backup begins, so it can become uneven.

**Nothing is locked in a bucket.** A link or a pruned base is committed by a conditional create. Parts carry their link's number in their names, so pruning up to link N removes only names up to N, and cannot touch what a follower is writing.
We held that of two prunes, the one that goes further keeps only parts that the other keeps too. [That was wrong](overlapping-backups.md).

**Encryption is symmetric,** with `ring`, which the program had already. A public key would let the backup's computer hold no secret, but continuing and pruning must read the backup.

**The cluster is told an age, and not a time,** so the clock of the backup's computer does not matter. The note is a field of the roster, and so a follower sends it only once a minute.

## What we got wrong

- With every machine refusing, the first pass took up to six minutes, since a dead range is refused a leaf at a time. A pass now ends once nothing but refusals has come for a while.
- **Bug 180.** We held that a conditional create keeps two writers to one history. But pruning frees a link's name. A follower was paused, another command added a link, and a prune merged that. The follower then
  made the same link again, which nobody reads, and went on from it. The backup had one record of two, and `--verify` called it sound. A directory's lock prevents this, but a bucket has none.
  Listing the files after each link would be exact, but costs dozens of requests for each day of links, every five seconds. So the first mend read `latest`, and missed a writer that had stopped between its link and `latest`.
  Links that name the one before would let a reader notice, but the follower would go on writing a backup that cannot be restored. Now a prune first puts an empty file with its link's number into the folder `pruned`, and
  a writer lists that folder after each link. A name is freed only after that file exists, and the furthest such file is never removed, so the check is exact, for one request.

## What is left

- Records that retention removes are never pruned, since the feed does not report expiry. Pruning could drop them by the retention's setting, but would then trust the clock of its computer with the only copy.
- [The figures](../docs/operations.md#how-long-it-takes) are of single runs, at sizes only five times apart. The larger run was twice stopped by its time limit, and we feared that the restore hung. It was the tool's comparison: each `scan --json` took 45 s. On another computer, with a slightly earlier build, 12.7 million records were restored exactly in 8.2 s.
- Amazon's S3 and HTTPS were never tried. CI uses SeaweedFS over HTTP.

## Replaced tests

`a_backup_is_private_and_goes_only_to_a_local_directory` demanded that `s3://` be refused. It now demands that of `gs://`, and that `s3://` without credentials is refused.
