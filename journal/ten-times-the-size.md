# The same loads at ten times the size

## The problem

The manual's list of what breaks first was extrapolated from the code's limits, and several of those had changed. So we ran the same commands at two sizes.
All are single runs in `--release` on a 32-core EPYC, with one or two other clusters on its other cores. Ten times Tollgate's machines do not fit on it.

## Machines

This is `tools/measure/index offered --cache-mb 64 --seconds 8`, with 2,000 records and 20 requests a second for each node. The rows ran in this order on one cluster, with files in memory. No answer was wrong.

| | 100 nodes on 6 cores | 1,000 on 22 |
|---|---|---|
| Groups with records | 43 of 200 | 371 of 2,000 |
| The index's build | 1 s | 6 s |
| Cores in use, 5 to 10 s after it | 0.8 | 9.8 |
| Stale lookups by parcel: median and p99, ms | 12, 22 | **117,008 of 160,000 failed** |
| Complete ones | 39, 102 | **All failed** |
| Lookups by key | 0.8, 6.3 | 815, 1,245; none failed |
| The standard mix, with a tenth of lookups by parcel | 6.2, 46 | **116,957 failed** |
| `status`, `count` and `check`, s | 0.03, 0.10, 0.51 | 4.2, 0.44, 5.2 |
| The feed's first pass, and an empty one, s | 1.1, 0.03 | 41, 0.17 |
| Its cursor, bytes | 2,931 | 29,817 |
| The median node's memory, MiB | 59 | 59 |

The larger cluster had a third of the cores for each node, and lookups by key alone filled them. So it shows how `where` behaves in an overload, and not what 1,000 machines could serve.
**It behaves badly.** Lookups by key slowed down and were all served, while those by parcel served a sixth of their load or nothing, and took the other requests with them. We did not trace it then, and have since [only in part](a-flood-of-lookups.md).
Our guess is that a lookup which has begun to read goes on after its client has given up, and that each round asks hundreds of machines which are already behind. The next step is to give a lookup's searches its deadline, and to admit fewer while they are slow.

We also do not know why a stale lookup took 12 ms on the smaller cluster, where one by key took 0.8. It ran first, so it may have paid for opening the links.

## Extents

This is `tools/measure/extents`, on twelve nodes. The loads were 20,000 requests a second for the smaller store and 50,000 for the larger.

| | 20,000 extents | 200,000 |
|---|---|---|
| Count, s | 0.08 | 0.33 |
| `check` | 1.1 | 1.9 |
| Export | 0.18 | 1.2 |
| Full backup, and an empty increment | 0.52, 0.17 | 2.4, 0.37 |
| The feed's first pass | 0.60 | 4.5 |
| Its cursor, bytes | 398 | 398 |
| p99 of old lookups, ms, and of their last 10 s | 2.5, 1.9 | 177, 3.1 |
| p99 of the standard mix | 12, 6.3 | 100, 12 |

The larger store also had ten times the records. No command took ten times as long. Only a new client's first seconds grew faster than the store.

## The index

This is `tools/measure/index build --cache-mb 256`, on three nodes with a real disk, beside 5,000 requests a second.

| | 10 million records, 7 cores | 100 million, 9 cores |
|---|---|---|
| The build | 13 s | 70 million after 108 s, when our time limit ended the run. An earlier build took 167 s |
| `status`, a scan from the end and a count with no bound, afterwards | 12, 13 and 11 ms | Not reached |
| p99 of 30,000 inserts a second, before and just after | 10 and 31 ms | 11 ms before |

The last 20 s of the larger run did 360,000 records a second. At that pace it would have taken 190 s.
