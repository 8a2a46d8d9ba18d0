# An hour in which nothing may grow

`tools/measure/soak`: three nodes with 128 MiB of cache each, 100,000 operations a second for an hour, and a retention of one minute. So the data turns over 60 times.

**Memory, disk, the tree and p99 are flat.** It took four runs to show it of p99, since the first three had no cores to themselves or too few. No answer was wrong, and each tree was sound at the end.

## With cores of its own (`73ed987`, 9,000 clients)

The nodes and the generator had 12 cores of a 32-core box, and no other cluster used its disk. Compilers and tests kept the other 20 busy. The samples are in [soak.csv](soak.csv).

![Memory, disk, nodes, p99 and rate over the hour](soak.png)

| Medians of the minutes | 0 to 6 | 12 to 18 | 24 to 30 | 36 to 42 | 54 to 60 |
|---|---|---|---|---|---|
| Memory of the largest node, MB | 342 | 342 | 344 | 364 | 368 |
| Disk of the fullest, MB | 319 | 317 | 313 | 312 | 314 |
| Leaves | 9,428 | 9,445 | 9,440 | 9,461 | 9,460 |
| The windows' p99, ms | 6.7 | 6.6 | 7.2 | 5.7 | 6.0 |

No request failed, and p99 was 8.2 ms over the hour. Of 360 windows, 313 had a p99 within 10 ms. There were two stalls of about 300 ms, at minutes 33 and 51, whose cause we do not know. The first left memory
20 MB higher, since a node keeps what it has once had.

## Again, with the new index and allocator (`b74257a`)

On the same 12 cores. Whole test runs had the other cores for the first half hour, and less ran beside it after that. We did not record how much.

| Medians of the minutes | 0 to 6 | 12 to 18 | 24 to 30 | 36 to 42 | 54 to 60 |
|---|---|---|---|---|---|
| Memory of the largest node, MB | 233 | 234 | 235 | 235 | 236 |
| Disk of the fullest, MB | 302 | 311 | 309 | 309 | 310 |
| Leaves | 9,408 | 9,435 | 9,433 | 9,460 | 9,446 |
| The windows' p99, ms | 9.8 | 9.7 | 8.7 | 5.0 | 5.3 |

No request failed. p99 was 14 ms over the hour, and the worst wait 668 ms. In the first half 65 windows of 180 were over 10 ms, and in the second half 3.

## On a busy box (`f7d9acf`, 9,000 clients)

The nodes and the generator shared 8 cores, and other clusters used the disk. No request failed, and memory, disk and nodes were flat. But only 171 windows were within 10 ms, 25 were above 100, and the worst
wait was 3.6 s.

## The earlier ones (1,000 clients)

A thousand clients that each wait for their answer fall behind as soon as one takes 10 ms, so these magnify any slowness.

| Commit | Where | Memory, early and late | Disk | Windows within 10 ms | Failed |
|---|---|---|---|---|---|
| `6e28980` | a shared box | 543, 548 MB | 309, 312 MB | 105 | 176,938, in a stall of 7 s |
| `60f5a58` | a virtual machine of 8 cores, three quarters busy | 384, 405 MB | 302, 303 MB | 11 | 387,142, over 80 s at minute 52 |

In the second, p99 drifted up from about 30 ms to about 70, and the failures were requests that timed out unsent. We did not find out why. Both runs came before
[checkpoints were spread out](checkpoints.md). The generator's own memory grows with its report, in all of them.
