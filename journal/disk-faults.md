# Storage that gives nothing up

**The problem.** An outside review showed four ways in which a sound disk lost or refused its data: one failed read at a start, a few seconds
of failed reads later on, about 190 failed starts in a row, and damage that the scrub could not see. It also removed every `fdatasync`, and our
tests still passed. They watched a hook before each sync, so they could not fail a read, lose a directory entry, or see the system call.

## First, tests that can fail

The disk now uses the file system through two small traits (`disk/src/fs`). `MemoryFs` implements them with a device and a cache for each file, as
Pebble's `MemFS` and `errorfs` do. A seed draws a workload, calls that fail, the call at which the process dies, and what a power cut leaves.
An oracle checks every start against what had been confirmed.

The disk has real threads, so a seed does not fix their interleaving. Each fault therefore counts the calls of one thread, and the
workload holds the store's thread at a chosen call when it wants the log to overtake it. A replay runs its seed 20 times.

Before the fixes below, **242 of the first 400 seeds failed**: 176 lost confirmed batches, 43 stopped the disk over a fault in the index, 22 lost a page
that no damage had hit, and one reported damage that was not there. That was after the move to the traits, which had already padded frames to 4 KiB and
stopped taking a failed read of the log or a note for damage. After the fixes, none of 7,000 failed. They had 141,000 power cuts, 48,000 torn sectors,
58,000 flipped bits, 9,000 unreadable sectors, 295,000 failed calls, 18,000 failed starts, 3,400 waits for room, and 561 crash loops of 220 starts.
Another 1,500 passed on the finished code. So the seeds found nothing that we had not found by reading while we designed them.

## The decisions

The options that we passed over were argued, and not built.

| Problem | Chosen | Passed over |
|---|---|---|
| One bit in the index cost the whole store | A mirror in a second file. Every read checks both copies and repairs either | Both copies in one file, which one truncation or one repeated fault takes together. Rewriting the rows from memory, which is no help at a start |
| One bit in the log cost every group its newest entries | 16 bytes of Fletcher sums after each header and body, which locate one damaged word | A mirror, which doubles the writes that clients wait for. A parity sector, which doubles a small frame |
| The log's head listed at most 190 starts, and dropped the oldest | A start that finds more than 32 copies the two smallest neighbouring runs into one frame | Chaining each frame to the one before, which needs no list, but let a discarded frame stand in for a damaged one unless more rules were added. Erasing discarded frames at each start, which may rewrite the whole file |
| A page that failed once was damaged until a restart | Every damaged page is read again each second, while it is also fetched from a peer | Telling errors from wrong checksums. A bad sector is an error that never passes, and a bad cable is a wrong checksum that does, so both need both cures |
| The scrub read the cache | Direct I/O on a second descriptor | Dropping the range from the cache first, which evicts pages that clients use. It remains the fallback |
| A torn sector could damage older data in it | Frames take whole 4 KiB sectors, and each write of pages begins in a new one | Asking the device for its sector size, since many report 512 bytes and write 4 KiB |

## What it costs

`cargo run -p rightlink-disk --example load -- DIR 8 RATE 1000`, in the dev profile, twice each, on ext4. **The box was badly overloaded** (load near 200 on 32
cores), so syncs were mostly slow, frames large, and the padding small. The times mean nothing, and are shown only to explain the bytes.

| MB/s | Version | Median wait of a batch, ms | Bytes written for each byte | Bytes kept for each byte |
|---|---|---|---|---|
| 8 | before | 5.2, 4.7 | 2.19, 2.18 | 1.22, 1.20 |
| 8 | after | **0.28**, 6.6 | **3.01**, 2.23 | 1.40, 1.35 |
| 70 | before | 2.50, 3.76 | 2.18, 2.18 | 1.30, 1.09 |
| 70 | after | 3.69, 4.39 | 2.12, 2.14 | 1.26, 1.13 |

A frame now wastes 2 KiB on average and not 256 bytes, so the cost grows with the number of syncs. The one run with quick syncs shows it, and
[log.md](log.md) had measured the same on a quieter box: 3.48 against 2.37 at 8 MB/s, and 2.40 against 2.29 at 70. **So a lightly loaded machine with a
quick disk misses the target of 3 bytes written for each byte.** We have not repeated the ten-minute run of [index.md](index.md).

At 8 MB/s the file of pages grew by 4.8% (60.5 to 63.4 MB), and the log's from 13 or 14 MB to 20 or 23. At 70 MB/s the file of pages grew by 7%. The mirror doubles the index, which was 0.065 of the bytes written and
27 MB for 5 GB of data, and adds one sync to each commit. None of this is on the path of a lookup.

## Do the tests notice?

We planted the review's 13 disk bugs in the new code, and all were caught. Three had survived before. A missing `fdatasync` and a missing sync of a directory now fail a test that runs a node under
`strace`, and a mark that is saved after its batch is reported fails a test of its own. We also undid 13 pieces of the new work, one at a time, and a direct test caught each but one:
pages that share a sector with an earlier write of the same start. That test had always restarted the disk first, and now tries both. 24 seeds had missed it too.

## What is left

- A node does not start while any sector of its log is unreadable, even one that holds no frame that is needed. Nothing shows which it is.
- If the scrub finds both copies of a block of the index damaged, the node stops and is rebuilt from its peers, although it has the rows in memory.
- The seeds never let a second fault hit data whose first is not yet repaired.
- A replica whose disk has filled with its own records still cannot free them.
