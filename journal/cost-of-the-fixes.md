# What the fixes since `ddb46317` cost

We timed `ddb46317` and `e3f58cd4` alternately with `tools/measure`, for 10 s a load, with three nodes on eight cores of an idle 32-core computer. Each used its own generator. The third run of the later commit could not start, since a port was taken. Times are in ms.

| Load | Figure | `ddb46317` | `e3f58cd4` |
|---|---|---|---|
| The pipelined peak | Thousands a second | 997, 1,064, 1,031 | 1,085, 1,118 |
| 500,000 a second, pipelined | Median insert | 2.43, 2.77, 2.58 | 3.46, 3.30 |
| | p99 | 5.5, 12.7, 6.5 | 15.7, 18.8 |
| | MB written by a node | 518, 511, 505 | 842, 865 |
| 100,000 a second from TLS scanners | Median insert | 3.49, 3.60, 3.68 | 3.95, 3.90 |
| | p99 | 14.8, 7.9, 15.1 | 9.0, 45.6 |
| | MB written by a node | 149, 153, 152 | 490, 481 |
| One client, 300 inserts a second | Median insert | 0.96, 0.95, 1.01 | 1.26, 1.29 |
| | MB written by a node | 18, 18, 18 | 89, 90 |

The likely cause is the watermark's sync before each confirmation, which fixed bug 315. We did not measure that alone. The figures in [the manual](../docs/performance.md) are from before these fixes.
