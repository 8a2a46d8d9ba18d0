# Pages in a file of our own, and only their index in `redb`

The index has since left `redb` too: see [index.md](index.md).

A checkpoint writes about a thousand pages while clients wait on the log, on the same disk. The starting design put
each page in `redb` as a value, and had measured 1.0 bytes written a byte. We built that, and also a plain file of
pages with only their places and the rows in `redb`. Both use the same page encoding and a checksum.

## Measurements

The load, the columns and the conditions are those of [log.md](log.md): three machines on one disk, **a shared box**,
variants in turn, three rounds. Pages held 64 to 255 records of 120 B. One in twelve was a tiny patch, and one in
twelve was freed at the next checkpoint. Reads were served from the system's cache; cold reads were not measured.

| | p50 in a checkpoint | p99 in a checkpoint | Cores | Written | Kept |
|---|---|---|---|---|---|
| **Own file**, 70 MB/s | 0.94 | 10, 11, 5.1 | 0.51 | 2.29 | 1.03 |
| `redb`, 70 MB/s | 2.49 | 69, 42, 45 | 0.78 | 2.71 | 1.41 |
| **Own file**, 8 MB/s | 0.74 | 4.1, 3.2, 2.3 | 0.35 | 2.37 | 1.15 |
| `redb`, 8 MB/s | 0.59 | 19, 18, 17 | 0.48 | 2.83 | 1.55 |

One machine alone, 5 GB in 287,000 pages, at 70 MB/s with 30,000 reads a second, then three restarts without a shutdown:

| | p99 in a checkpoint | Cores | Written | Kept | Peak memory | Restart |
|---|---|---|---|---|---|---|
| Own file, first run | 1438 | 0.84 | 2.31 | 1.01 | 55 MB | about 2, 0.7 and 1 s |
| Own file, second run | 10 | 0.84 | 2.29 | 0.98 | 52 MB | 0.93, 0.71, 0.67 s |
| `redb` | 16 | 1.35 | 2.66 | 1.35 | 44 MB | 0.36, 0.22, 0.20 s |

We did not find the cause of the first run's long stall. In the second we watched the device, saw no other heavy
writer, and had no such stall. Between the two we also began to read the index in one sweep at a start, which saved
about 0.1 s in two restarts of three. `redb` 5.0.1 had an 8 MB cache and quick repair. It is in `be83d26`.

## What we chose

Our own file. `redb` rounds a large value up to a power of two, so it keeps 1.4 bytes a byte. And it syncs a whole
checkpoint at once, with the log waiting behind. With a file of our own we choose how much is synced at a time
(two rounds of 6 s at 70 MB/s):

| Sync every | 128 KiB | 256 KiB | **512 KiB** | 1 MiB | checkpoint |
|---|---|---|---|---|---|
| The log's p50 in a checkpoint | 0.8, 0.8 | 0.8, 1.0 | 0.9, 1.1 | 1.3, 1.3 | 4.3, 5.7 |
| Its p99 | 3.3, 5.2 | 5.1, 5.8 | 4.8, 8.7 | 5.2, 6.5 | 25, 30 |
| Share of the time spent in checkpoints | 51%, 50% | 38%, 42% | 28%, 39% | 26%, 26% | 21%, 19% |

`redb` wins on restart, because with quick repair it checks nothing, and there its cache was warm. We pay half a second
on purpose: the index is never closed cleanly, so every start reads it from the disk and verifies all of it.

## What `redb` does not do for us

- It takes a damaged newest commit for a torn one, and quietly goes back to the one before. The `stamp` file counts
  the commits that were confirmed, so that this is seen as damage.
- It does not check a block that it reads while running, and copies a flipped bit into the next commit under a good
  checksum. So each commit carries a digest of all entries. The first test of this was wrong: it flipped one row,
  which `redb` still had in its cache, so nothing was lost and nothing was reported. Its replacement flips more
  rows than the cache can hold.
- It cannot wait for room, so it writes through a backend of ours that does.

## Do the tests notice?

We broke five things by hand, one at a time, and a test failed for each: the digest, the count of commits, the last
sync of the pages, the sync of the log, and the cut of an earlier run.
