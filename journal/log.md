# The log: one pre-written file, not `raft-engine`

Every write waits for a sync of the log, and the log is half of all that the disk writes. The starting design
named `raft-engine`, and also noted that a pre-zeroed file had synced more than twice as often. We built both.

## Measurements

`cargo run --release -p rightlink-disk --example load -- DIR 8 70 10000` plays one machine, open loop: 4,000
batches a second, a checkpoint each second or 16 MiB, and 10,000 page reads a second. Three copies ran at once on
one virtual disk (ext4 without a journal), and the figures are the second copy's. **The box was shared with
compilers and fuzzers** (load 7 to 21 on 32 cores), so the variants were run in turn, three rounds of 8 s each.
Figures are medians, but for p99, where all three are shown.

Latency is in ms, from when a batch was due. CPU is all of the disk's threads. *Written* and *kept* are bytes for
each byte of key and value, pages included. *Written* is from `/proc/self/io`. *Device* is the whole disk's
counter, so other programs can only add to it.

| 70 MB/s a machine | p50 | p50 in a checkpoint | p99 in a checkpoint | Cores | Written | Device | Kept |
|---|---|---|---|---|---|---|---|
| **Own file, direct, 512 B sectors** | 0.36 | 0.94 | 10, 11, 5.1 | 0.51 | 2.29 | 2.21 | 1.03 |
| Own file, direct, 4 KiB | 0.40 | 1.04 | 1243, 9.8, 6.0 | 0.47 | 2.40 | 2.31 | 1.03 |
| Own file, through the cache | 0.44 | 1.44 | 379, 287, 7.1 | 0.56 | 36 | 2.32 | 1.06 |
| `raft-engine` | 0.52 | 1.06 | 114, 7.6, 5.6 | 0.60 | 2.90 | 2.36 | 1.13 |

| 8 MB/s a machine | p50 | p50 in a checkpoint | p99 in a checkpoint | Cores | Written | Device | Kept |
|---|---|---|---|---|---|---|---|
| **Own file, direct, 512 B sectors** | 0.37 | 0.74 | 4.1, 3.2, 2.3 | 0.35 | 2.37 | 2.45 | 1.15 |
| Own file, direct, 4 KiB | 0.31 | 0.64 | 2.4, 4.4, 1.7 | 0.39 | 3.48 | 3.54 | 1.27 |
| Own file, through the cache | 0.41 | 0.90 | 9.6, 2.2, 5.7 | 0.42 | 468 | 3.39 | 1.27 |
| `raft-engine` | 0.60 | 1.37 | 4.6, 2.4, 3.0 | 0.48 | 3.67 | 4.90 | 2.05 |

`raft-engine` 0.4.2 had recycled 8 MB files, no compression, and purging on another thread. Restarts took the same
time with either (about 30 ms and 80 ms at the two rates, in the quiet rounds). The rivals are in `be83d26`.

## What we chose

Our own file. The library's median sync is 1.4 to 1.6 times as long, the disk's threads use 18 to 37% more
CPU with it, and at the lower rate it misses the target of 3 bytes written a byte. **The p99s decide nothing**: the
stalls of 100 ms and more hit every variant, all in the first two rounds. We blame compilers on the same disk, without proof.

The price is about 500 lines, and one assumption: that a power cut while a 512-byte sector is written spares its
neighbours. Padding to 4 KiB would assume less, but it writes 3.5 bytes a byte at the lower rate.
We have since dropped that assumption, and pay that price: see [disk-faults.md](disk-faults.md).

We meant to recycle segment files. But a missing last segment can be noticed only with a list of segments, and
keeping the list costs a sync at every change of file. Once each frame names its own batches, their order in the
file does not matter. So there is one file, whose space is handed out by the page file's allocator.

## Torn or damaged?

A frame is written only after the one before it is synced. So an intact header beyond a gap proves damage, and so
does a short file. Each start draws a run id for its frames, and notes in `log.head` where it cut the earlier runs.
That is why a discarded suffix cannot return, even if the flipped bit flips back.

Damage that wipes out the very end of the log, and nothing else, looks just like a torn write. Only the mark, or
the other replicas, can show it.

Two holes were found by asking "and if it dies again just now?":

- A mark that is ahead of the log would fit again once the log had grown, if the process died before saving the
  next. Such a mark is handed over once, and erased before the log is written. (That lost the evidence if the start then
  failed, and the mark [now stays](bugs/unnumbered.md#faults-that-an-independent-reading-of-storage-found).)
- A repair destroys the evidence of damage. So damage is first noted in the stamp, and stays until a checkpoint.

Since checkpoints became rarer, the file's room is reserved and no longer filled with zeros: see [checkpoints.md](checkpoints.md).

## Surprises

- Through the cache, `/proc/self/io` counted 36 to 468 bytes a byte, where the device saw 2.3 to 3.4. We think
  that the kernel counts a whole large folio for each small write. Either way, that counter alone misleads.
- Once the tests began to start child processes, others failed with "directory in use". Between fork and exec a
  child shares the lock file, so closing it did not unlock it. It is now unlocked outright.
