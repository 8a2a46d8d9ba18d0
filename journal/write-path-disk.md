# The disk on a write's path

One idle client's insert took 2.6 times its floor, and large values were stored at a fraction of what `dd` writes. Each batch waited for the log's sync, a hand-off to another thread, and the watermark's sync.

## Method

Three nodes shared 8 cores and one ext4 disk of a 32-core virtual machine. One build had a switch for each change ([the patch](patches/write-path-switches.patch) has them and the script, and is a record, not a change to apply), and `53923e61` took turns with it.
Each run had a new cluster and lasted 4 s. The three rounds are shown in order. **The host withheld about a core from the new build's runs, and the second round was disturbed throughout,** so compare within a round. No answer was wrong.

## One idle client

It made 300 inserts a second. The floor is two bare exchanges, and one direct write and sync beside another at the same pace.

| | Median, ms | p99, ms | Cores in the log's and the watermark's threads |
|---|---|---|---|
| Floor | 0.62, 1.19, 0.74 | | |
| `53923e61` | 1.50, 3.28, 1.88 | 4.3, 19, 5.5 | 0.18, 0.25, 0.21 |
| Every batch waits for the watermark, on the log's thread, as it now does under `--trust-watermark` | 1.68, 3.23, 1.58 | 4.7, 15, 5.0 | 0.19, 0.24, 0.18 |
| The watermark lags | 1.14, 2.05, 1.11 | 3.0, 11, 3.4 | 0.13, 0.17, 0.13 |
| **And the log's blocks are written ahead** | **1.06, 1.67, 0.98** | 3.5, 11, 3.3 | 0.12, 0.15, 0.11 |
| And no `stat` after each append (not kept) | 1.11, 1.83, 0.94 | 3.6, 10, 2.5 | 0.11, 0.14, 0.09 |

That is 1.7, 1.4 and 1.3 times the floor.

### The watermark

| Option | Verdict |
|---|---|
| Sync it beside the log | It saves no I/O, and a log that is one frame short could be a power cut or an old copy. So it gives up much the same as a lag |
| Sync it every 100 ms, and write nothing in between | A kill and an orderly reboot, or a new container, would open the gap too, and not only a power cut |
| Write the batch's number to the system's cache, and sync every 100 ms | Chosen. It costs one `pwrite`, and the batch is reported by the log's own thread |

A batch lags only if its mark differs from the synced one in nothing but its number. So the cached sector needs only a start and a number, can only raise a slot of the same start, and is harmless when stale.
It lies in padding that `53923e61` ignores, so no format changed. The slots are no longer written directly, since ext4 would lock the file against the log's thread for the length of that write.

**What is given up.** A disk that goes back by its last 100 ms at a power cut is no longer recognised, whether it was restored from that moment, ignored its syncs, or had its last frame damaged. It is a rollback.
One in a group is harmless, since such a disk still needs every voter. But two can lose a write, and so can one together with a `vouch`. `--trust-watermark` gives that word in advance, so under it every batch still waits.

The model `proofs` now has power cuts that take the last write from a watermark. It holds for every run of up to three faults with one rollback (2.3 million states), and reaches the state in which the lag hides an old disk.
The simulator's clusters that reboot and restore machines lose as much of each watermark as the contract allows, up to a second. Those of the seeds 13500000 to 13505999 passed, with 112,000 faults (`--only "watermarks_lag: true"`). Its other clusters, and the older scripts, keep exact watermarks, since they restore several
disks from moments before a power cut and expect each to be recognised. `rule9-trusted-watermark-does-not-lag` fails if batches lag under that flag.

### The log's first lap

A sync of blocks that were only reserved has metadata to save. We first meant to fill the file with zeros in another thread, which doubles the bytes of a bulk load and races with the log's allocation.
Now a small frame that reaches new blocks is padded to 256 KiB, so one sync in 64 pays. Large frames are left alone.

### The `stat`

It is what keeps a write from being acknowledged in a log that was truncated, moved or hidden by a mount. Its removal changed the median by less than the noise, in both directions, so it stays.

## Large values

Generators offered far more than could be stored, with a timeout of 2 s, and the figures are what was acknowledged. Three `dd` at once wrote and synced 880, 889 and 915 MB/s each.

| MB/s of values | 64 KiB | 4 KiB |
|---|---|---|
| `53923e61` | 200, 119, 170 | 149, 93, 137 |
| The new build, with the store's old pace | 176, 129, 193 | |
| The store's pieces follow the log's rate (**kept**) | **287, 179, 309** | |
| And the log's file grows by 16 MiB, not 4 (not kept) | 258, 215, 301 | 160, 172, 162 |
| And frames take 4 MiB, not 1 (not kept) | 172, 213, 241 | |

A trace showed the log writing 245 MB while the store wrote 104, with a sync for every 256 KiB and another for every request. Those small pieces keep a checkpoint from delaying the log, so they stay for ordinary loads.
A piece is now what the log writes in 20 ms, between 256 KiB and 8 MiB, and pages that no row names yet are not synced for their own sake. The log also keeps a buffer of 8 MiB, not 2, which was not measured by itself.

Two more changes were tried on a crowded machine, three runs each, and not kept. Syncing a piece in another thread while the next is encoded ([the patch](patches/store-syncs-in-the-background.patch)) gave 155, 163 and 176 MB/s against 155, 146 and 165
for 64 KiB, and 114, 110 and 156 against 94, 130 and 143 for 4 KiB. Writes of a quarter of a piece, not 64 KiB, seemed to add a little to that, but alone they gave 248, 146 and 187 against 253, 302 and 209. Both deserve a quiet machine.

**The target of 60% of `dd` is missed.** We reach 20 to 34% for 64 KiB, and 18 to 19% for 4 KiB. Each replica writes every byte twice, to the log and to a page, and the system counted 1.6 to 2.5 times the values' bytes.
So 50% is the most that this layout allows on a disk that is limited by bandwidth. To go further, pages must refer to values where the log wrote them. That changes the format, the accounts of a full disk and the scrub, and was not attempted.

With 4 KiB the protocol threads were busiest, at 2.3 to 2.5 cores of three. By profile and by reading, a leader copies a value into its entry, the log's batch, the frame, a message for each follower, the leaf, the part of a split,
the page and the system's cache. No one of those took over 3% of the samples. The store's writes into the cache took 8 to 9%, and the first touch of fresh memory 8 to 10%.

## The standard workload

The disturbance shows most here. These compare all the changes, off and on, in one build.

| | Median before; after, ms | p99 before; after, ms |
|---|---|---|
| 400,000 a second, pipelined | 24, 15, 12; **34**, 7.8, 8.2 | 291, 100, 37; **1,376**, 28, 39 |
| 100,000 from 9,000 scanners | 38, 7.8, 12; 8.2, 6.9, 5.3 | 220, 20, 37; 60, 17, 23 |

The stall of the first round was not explained. The log's threads used as much CPU as before under these loads, since they sync again as soon as they can, and so sync more often.
