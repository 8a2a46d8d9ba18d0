# An hour in which nothing may grow

`tools/soak`: three nodes with 128 MiB of cache each, 100,000 operations a second for an hour, and a retention of one minute. So the data turns over 60 times.

**Memory, disk and the tree are flat, in all three runs. p99 has not yet been shown to be**. Two runs shared a busy box, and the one that had a machine to itself was short of cores. No answer was wrong, and each tree was sound at the end.

## The latest (`f7d9acf`, 9,000 clients)

The nodes and the generator shared 8 cores of a 32-core box. The rest ran torture, simulations and compilers, with a load average of 25 to 90, and other clusters used the disk.
The samples are in [soak.csv](soak.csv).

![Memory, disk, nodes, p99 and rate over the hour](soak.png)

| Minutes | 0 to 6 | 12 to 18 | 24 to 30 | 36 to 42 | 54 to 60 |
|---|---|---|---|---|---|
| Memory of the largest node, MB | 360 | 377 | 422 | 422 | 422 |
| Disk of the fullest, MB | 319 | 316 | 338 | 335 | 339 |
| Leaves | 9,438 | 9,446 | 9,483 | 9,485 | 9,462 |
| Median of the windows' p99, ms | 7.2 | 8.3 | 5.4 | 41 | 14 |

No request failed. Of 360 windows, 171 had a p99 within 10 ms and 25 were above 100 ms. The worst wait was 3.6 s, between minutes 18 and 24, and memory rose by 44 MB in those minutes too.
The second half is worse than the first. That is when the box was busiest, and the generator's own lag had a p99 of 12 ms, but we have not shown that to be the whole cause.

## The earlier ones (1,000 clients)

A thousand clients that each wait for their answer fall behind as soon as one takes 10 ms, so these magnify any slowness.

| Commit | Where | Memory, early and late | Disk | Windows within 10 ms | Failed |
|---|---|---|---|---|---|
| `6e28980` | a shared box | 543, 548 MB | 309, 312 MB | 105 | 176,938, in a stall of 7 s |
| `60f5a58` | a virtual machine of 8 cores, three quarters busy | 384, 405 MB | 302, 303 MB | 11 | 387,142, over 80 s at minute 52 |

In the second, p99 drifted up from about 30 ms to about 70, and the failures were requests that timed out unsent. We did not find out why. Both runs came before
[checkpoints were spread out](checkpoints.md). The generator's own memory grows with its report, in all three.
