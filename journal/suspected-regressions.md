# Four suspected regressions, and a generator that fell behind

[Placing edges ahead](placing-ahead.md#on-a-worse-host-and-what-it-costs-elsewhere) left three loads that looked worse in one pair of runs each, and [a bulk load on 30 hosts](the-target-on-separate-machines.md#2500000-a-second) took 18 s and not 5.
We repeated them in turn with `49cb1986`, on a quiet 32-core EPYC. Both were `--release` builds, and the new one was `1b994c14` with [switches](patches/regression-switches.patch). That patch also has the script.
Every run had a new cluster and a million records. No request failed, and no answer was wrong.

## The first sitting

Each cell has three runs, in their order. The release's nodes were loaded by the new generator, except for the kill, where its own client's dialling matters.

| Load and figure | `49cb1986` | Now | Now, with one change |
|---|---|---|---|
| **The busiest of three nodes is killed** under 100,000/s with TLS | | | Four I/O threads |
| Longest stall, ms | 428, 347, 316 | 284, 285, 264 | 275, 278, 285 |
| Time until normal, to the end of a second, ms | 867, 883, 880 | 873, 872, 871 | 881, 1,872, 882 |
| Thousands of dials | 13.8, 13.9, 23.2 | 17.2, 11.9, 8.5 | 11.8, 17.2, 16.2 |
| **300 nodes** on 22 cores, 300,000/s, pipelined | | | No placing, twice |
| p99 of the first 2 s, ms | 28, 164, 154 | 37, 31, 63 | 121, 62 |
| Of the rest | 17, 17, 15 | 18, 52, 14 | 20, 13 |
| **24 nodes** on 8 cores, 60,000/s from 2,000 scanners with TLS | | | No placing |
| p99 of the first 2 s, ms | 59, 97, 57 | **150, 119, 410** | 228, 77, 218 |
| Of the rest | 27, 12, 25 | **231, 29, 79** | 63, 54, 77 |
| Processor time, µs an operation | 105, 108, 110 | 114, 116, 113 | 112, 113, 112 |

At most 0.1 cores were stolen, except on 300 nodes, where it was up to 0.6 and once 1.2.

**The kill and the 300 nodes are no worse than the release.** The earlier figures were the host's. **The 24 nodes are worse,** and also without placing, which we had blamed.

## The second sitting: 24 nodes

A node's share of the cores was rounded down, and zero also meant that it was not known yet. So a node with a third of a core got four I/O threads, where one with two cores gets two.
That mattered once a crowd's sockets were lent as soon as 64 requests wait. This sitting is of `6b9da32d`, whose placing had been mended meanwhile. The first round had up to 0.8 cores stolen, and the others at most 0.15.

| The same load, three runs each | p99 of the first 2 s, ms | Of the rest | µs an operation |
|---|---|---|---|
| `49cb1986` | 145, 101, 60 | 35, 19, 11 | 103, 107, 100 |
| As it was | 369, 356, 342 | 283, 15, 61 | 113, 110, 114 |
| **A share of less than one core counts as one** | 83, 62, 75 | 37, 14, 11 | 110, 109, 108 |
| Sockets are lent at 512 requests, as before | 84, 99, 99 | 26, 17, 14 | 106, 105, 108 |
| No I/O threads | 224, 51, 51 | 31, 16, 10 | 102, 102, 107 |

We chose the third row. It is level with the release in latency, and changes nothing for a node that has a core. It still takes about 5% more processor time. Having no I/O threads on such nodes may be better yet, but three runs do not show it.

## The bulk load

Every shard of `bench --preload` asked for all depots to be placed. A machine serves one such request at a time, for up to 1.5 s, and plans of different machines undid each other. By arithmetic, 52 loaders at five seeds take 15 s.
Now only the first shard asks. It may end before the others, and a depot's end that they scatter afterwards is left to the planner. `import` and `restore` always asked only once.

| 52 loaders, 24 nodes and 3 million records. One run each | Seconds | Moves |
|---|---|---|
| `49cb1986` | 2.7 | 111 |
| Every shard places | 12.9 | 6,622 |
| **The first shard places** | 2.5 | 715 |

## The generators that fell behind

In [the run at full size](the-target-on-separate-machines.md#the-main-job-at-full-size), the two generators of the busiest depot ran 7 and 25 s late after 385 s. **We found one cost that grows, and have not shown that it was the cause.**

We read the generator's loop, queues, marks and checks, the proxy, and the router's session and routes. Nothing there costs more as a run goes on. The exception is the [receipts](receipts.md) of a client behind a proxy.
It learns no routes, so it keeps one range for each group that has served it, and old reads widen those until they all overlap. The busiest depot's past is on nearly every group.
Each old read then walks and sorts all those groups. And once a reboot has raised the groups' dates, it is made again until all have been checked, at 15 for each request. With 600 groups that is 40 round trips, for each scanner.

These are single runs on four cores of a busy computer, through one proxy.

| Cluster and load | What happened |
|---|---|
| 6 nodes, 8,000/s for ten minutes, with a development build | The proxy took 5.9 to 6.9 s of user time in each minute, and 69 MiB throughout. The generator took 9 s in each of the first three minutes and 11 to 12 in the others, with no further rise |
| 240 groups, one depot scattered over them, 2,000/s for 30 s from 5 scanners | The generator's time did not rise. So the walk alone is too cheap to matter |
| The same from 60 scanners, and a zone reboots after 40 s. A bulk load follows, so that ranges move. No old reads | 1.004 requests for each operation, and at most 4. The p99 of the next spans of 10 s was 57, 213, 51 and 14 ms |
| The same with 30% of old reads | **1.034, and at most 10.** The p99s were 148, 639, 766 and 135 ms, and the generator was 89 ms late where it had been 5 |

So repeats do follow a reboot, but no request failed and the generator caught up. We changed nothing, since these checks are what shows a client that a group has gone back in time.
The next design is for the proxy to name the range of each answer, without a leader. A scanner would then present only the receipt of the group that had served that range.

## Small faults

- **A preload gave up after 20 refusals of one request,** which take ten seconds. Refusals for overload are now counted apart, and allowed for ten minutes.
- **`fleet` went on without a loader's share.** All hosts now stop, and name it. We tried that on four loopback addresses with a loader that was made to fail. Repeating the step then completed the load.
- **`status` called a slow disk's pages damaged.** A read that is overtaken by two seconds is given up and repaired like one that has failed, and one figure counts both. While the disk is slow, `status` now says that the pages could not be read, and that slowness may be the only cause. The metric and the log's event still count them as damaged.
