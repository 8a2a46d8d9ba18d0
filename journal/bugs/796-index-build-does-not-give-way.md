# Bug 796: a build of the index does not give way to requests

Status: open. No request failed in the one run with the fix, but answers are still slow during a build on shared cores.

**Found by** an independent test at the limits.

**How it showed.** On 60 nodes that shared four cores, at a fifth of their peak, `set parcel-index on` got requests shed. The count of records to go also rose by millions just before the end.

**Cause.** Every leader sorted and sent at full speed, and idle machines took the cores from the busy ones. The count forgot the sorter's progress before its payment was logged.

**Fix.** A machine's leaders share [one budget](../background-budget.md) for sorting, sending and paying debts. `status` names a machine that holds the build back. What has been read is not counted again.

| 10 million records, on a quiet 32-core EPYC | Rate | Failed | The slowest answer of each second, before and during the build |
|---|---|---|---|
| `d796e2ab`, the one run of three that ended in time | 50,000 | 3,342 | 33 to 267 ms; mostly 0.6 to 2.0 s |
| With the budget, one run | 38,000 | 0 | 14 to 27 ms; 0.12 to 1.2 s |

The rates differ, since each is a fifth of that run's peak. The second build took 47 s.

**What is left.** The aim is at most twice the usual p99. The tail began 0 to 2 s after the switch, so we suspect the moves that spread the index's range and the first query of every group, which no budget holds back. That is not traced.
A new leader still sorts again, so the count can rise after an election. It also rises while inserts into unread leaves outpace a slowed sort.

**Test** of what is fixed: `a_build_gives_way_on_contended_cores_never_stops_and_only_goes_forward` in `machine/races/index_pace.rs`.

**Case** of what is left: `tests/known-issues/796-index-build-delays-answers.py`, with 24 nodes on two cores and 1.5 million records. It showed the bug in two of four runs, with a p99 of 135 and 121 ms against at most 48 before and after. `d796e2ab` had 473 ms in its one run. Six or twelve nodes showed nothing.
In five more runs on busy cores, some with other sizes, neither the preload nor the first load ended in its time. That is not traced, and the case counts it as a miss.
