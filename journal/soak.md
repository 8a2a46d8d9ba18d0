# An hour in which nothing may grow

`tools/soak` at `6e28980`: three nodes with 128 MiB of cache each, 1,000 clients, 100,000 operations a second for an hour, and a retention of one minute.
So the data turned over 60 times. The samples are in [soak.csv](soak.csv).

![Memory, disk, nodes, p99 and rate over the hour](soak.png)

| | Median, early | Median, late |
|---|---|---|
| Memory of the largest node | 543 MB | 548 MB |
| Disk of the fullest | 309 MB | 312 MB |
| Leaves; interior nodes | 9,514; 33 | 9,511; 34 |
| p99 in 10 s | 24 ms | 16 ms |

**Memory, disk and the tree are flat.** None of 360 million answers was wrong, and the tree was sound at the end.

**p99 is not flat, and requests failed.** It shows no trend, but only 105 of 360 windows were within 10 ms and 46 were above 100 ms. In one window, at 38 minutes,
the cluster stalled for about 7 s and 176,938 requests timed out. The box was shared with torture, simulations and compilers, all on one disk, and we
suspect that disk. We have not shown it. The run must be repeated on a quiet machine before p99 can be called flat.

Also seen: a node took four times its cache in memory, and the generator's own memory crept from 65 to 123 MB.
