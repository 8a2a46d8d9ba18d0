# An index that is only appended to

**The problem.** A replica wrote 2.6 bytes for each one inserted in a short run, and 4.1 over ten minutes. The target is 3.

## Where the bytes went

We counted each file's writes, and the 4 KiB blocks that they touched between two syncs. Three nodes had 256 MiB of cache each, and took 200,000
operations a second from 9,000 scanners over 12 connections. Their disk was ext4 on a loop device in memory, and the box was crowded. One run:

| Bytes for each one inserted | 0 to 30 s | to 60 | to 90 | to 120 | to 150 |
|---|---|---|---|---|---|
| The log, with its padding | 1.20 | 1.33 | 1.24 | 1.25 | 1.26 |
| Pages, in whole blocks | 1.09 | 1.37 | 1.24 | 1.22 | 1.27 |
| **The index, in `redb`** | 0.14 | 0.37 | 0.55 | 0.63 | 0.76 |
| The stamp | 0.01 | 0.01 | 0.01 | 0.01 | 0.01 |
| All that the device saw | 2.87 | 3.17 | 3.20 | 3.21 | 3.42 |

Only the index grew. A late upload changes one row and one place, and in a large tree each lies in a block of its own, which `redb` copies.
We had also suspected the log's padding, but it is small with sectors of 512 bytes. In the first 30 s the device saw 0.4 more than we wrote. We take that for the file
system's own blocks, while the log is on its first lap.

## What we built

The index is read only at a start, so it needs no tree. A commit writes its changes as one sorted run, and a manifest of all the runs. The newest runs are merged a
little after each write. A run's blocks are encoded as pages are, so little of the decoding is new.

The stamp holds the manifest's checksum, and the manifest those of the blocks. That took the place of all three things that
[`redb` did not do for us](page-store.md): the count of commits, the digest, and the backend. The source is no shorter for it. `redb` is last in `f8ea6ca`.

Two smaller changes came with it. A write of pages alone no longer commits, since no row names them yet. And the small pages of a write are put side by side.

| The same load, over 100 connections and with 512 MiB of cache | 0 to 30 s | to 60 | to 90 | to 120 | to 150 |
|---|---|---|---|---|---|
| The log | 1.26 | 1.27 | 1.26 | 1.28 | 1.27 |
| Pages | 1.15 | 1.15 | 1.13 | 1.14 | 1.15 |
| The index | 0.01 | 0.02 | 0.02 | 0.03 | 0.03 |
| All that the device saw | 2.84 | 2.60 | 2.56 | 2.62 | 2.63 |

The store's syncs fell from about 90 a second to 36.

**Ten minutes on the real disk** (`23e81aa`), with 9,000 unpipelined clients at 200,000 a second and the default cache: the nodes wrote **2.47** bytes for each one offered, by their own counters,
as in the run that gave 4.1. The log was 1.19, the pages 1.13 and the index 0.065, which had crept up to 0.1 by the last minute. Other work shared the box and the disk, and 1% of the requests
failed. The device's own count, which includes that work, was between 2.51 and 2.74 in every minute but the first. A crowded box makes the log's batches larger, so a quiet one may pad a little more.

One machine with 5 GB, its files in memory, served again 0.85, 0.77 and 0.87 s after kill -9. With `redb` it took 1.19, 0.76 and 1.28 s. The index's file has 27 MB, and had 47.

## What is left

- **The aim of 2.2 is missed.** A write's id makes the log about 1.15 before any padding. Of the pages' bytes, 9% were leaves written again because they had grown by a quarter
  since they were saved. Their number was that of the depots times the checkpoints, so we take them for edges. Another 5% were saved leaves that split, and 6% patches.
- **Just after a bulk load** the pages came to between 1.25 and 1.6 in several short runs, and the whole to as much as 3.2. In one, whose cluster was overloaded
  and sent snapshots, the first 15 s had 4.2. Leaves were still being moved then, but we did not tell the causes apart.
- **Where the log cannot be written in 512-byte sectors**, it is padded to 4 KiB. On `tmpfs`, whose syncs cost nothing, it alone came to 1.65 and 2.6.
- A stamp that goes back by itself now takes the store back with it, if the old manifest has not been written over. The index used to be believed if it was the newer.
  The log then fills the gap or shows it, and a page that has been written over fails its checksum.

## Do the tests notice?

The disk's tests passed as they were, and we added some for merges: power cuts, flipped bits, damage that a merge meets, and a disk too full to merge. We then broke eight things by hand.

| Broken | What failed |
|---|---|
| No sync of the index before the stamp | both tests of power cuts |
| No checksum of a block | both tests of flipped bits, and that of a merge which meets damage |
| Merged runs freed before the next commit | power cuts during a merge |
| Removals dropped by every merge | the comparison with a map |
| The manifest's room taken for free at a start | the comparison, power cuts during a merge, and the old stamp |
| The oldest entry wins | five tests |
| No merges | three tests, and one hung |
| A merge that ignores the room that is left | a test hung, and we ended it after 25 s |
