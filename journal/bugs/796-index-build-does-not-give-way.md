# Bug 796: a build of the index does not give way to requests

Status: open. No request has failed since the first fix, and the count of records to go no longer rises. The p99 is not yet shown to stay within twice the usual, and nothing was run at full size.

**Found by** an independent test at the limits.

**How it showed.** On 60 nodes that shared four cores, at a fifth of their peak, `set parcel-index on` got requests shed. The count of records to go also rose by millions just before the end.

**Cause.** Every leader sorted and sent at full speed, and idle machines took the cores from the busy ones. The count forgot the sorter's progress before its payment was logged.

**Fix.** A machine's leaders share [one budget](../background-budget.md) for sorting, sending and paying debts. `status` names a machine that holds the build back. What has been read is not counted again.

| 10 million records, on a quiet 32-core EPYC | Rate | Failed | The slowest answer of each second, before and during the build |
|---|---|---|---|
| `d796e2ab`, the one run of three that ended in time | 50,000 | 3,342 | 33 to 267 ms; mostly 0.6 to 2.0 s |
| With the budget, one run | 38,000 | 0 | 14 to 27 ms; 0.12 to 1.2 s |

The rates differ, since each is a fifth of that run's peak. The second build took 47 s.

**The second fix** brings [the rest of a build](../background-budget.md#what-was-outside-it) under that budget, or slows it to match: the cuts of the index's range, repeated queries, the storing of entries, the groups' pacing and the questions of `set`. From format 11 a group logs its count of records to go, and reports the least.

These runs had 60 nodes on four cores under 30,000 requests a second, with files in memory. No request failed in any. Each cell has the p99 in ms before, during and after the build, and then the slowest answer during it.

| | With the first fix | With both |
|---|---|---|
| 6 million records, on cores of their own | 13, **31**, 13; 160 | 12, **20**, 13; 93 |
| 4 million, in turn, while compilers ran on the same cores | 20, **58**, 12; 113 | 26, **16**, 23; 46 |
| | 17, **381**, 19; 490 | 17, **71**, 33; 143 |
| | 12, **44**, 55; 193 | 16, **108**, 22; 236 |

The compilers make the last three rows a poor measure, and one more such run with both fixes had 21, 55 and 28. A build took 30 to 40 s, against 26 to 33.

**What is left.** The aim is at most twice the usual p99, which only the first row's single run on undisturbed cores supports. A load that only reads is spared only on the machines where it queues.

**Tests** of what is fixed. All but the first were seen to fail without their fixes.

- In `machine/races/index_pace.rs`: `a_build_gives_way_on_contended_cores_never_stops_and_only_goes_forward`, `the_records_that_a_build_has_left_do_not_rise_at_an_election` and `a_machine_that_has_clients_takes_the_sorted_entries_of_many_senders_within_its_budget`.
- In the simulator's `index_build.rs`: `a_build_spreads_the_index_gradually_while_the_cluster_has_clients`.

**Case** of what is left: `tests/known-issues/796-index-build-delays-answers.py`, with 24 nodes on two cores and 1.5 million records. It showed the bug in two of four runs, with a p99 of 135 and 121 ms against at most 48 before and after. `d796e2ab` had 473 ms in its one run. Six or twelve nodes showed nothing.
In five more runs on busy cores, some with other sizes, neither the preload nor the first load ended in its time. That is not traced, and the case counts it as a miss.
