# Building the parcel index in its own order

## The problem

A build sent entries in the order of their records, so each landed in another leaf of the index. Beyond the cache it made [10,000 to 30,000 a second](bug-506-large-index-builds-slowly.md), and 100 million records were never finished.
The floor is to read each record once, and to write each leaf of the index once.

## The options

| | Verdict, by arithmetic |
|---|---|
| Put the day before the parcel | A day of the target is billions of entries, which is still beyond the cache, and a lookup would need 120 probes |
| Sort what fits in memory, and send that | With 2 million at a time, each leaf is still written 50 times |
| Read the records again for each slice of parcels | The work grows with the square of a group's size |
| **An external sort at each group's leader** | Linear. The layout stays, so an index of `49cb1986` needs no conversion |

## The design

- The leader writes runs of 8 MiB to pages that no leaf names. A restart frees them, and a damaged one begins the sort again. No step takes much over a millisecond, so a run is itself merged from small pieces.
- It logs the last entry that has been stored. The next leader reads and sorts again, and sends only the rest.
- Sorted streams alone would still write the whole index once for each group, into leaves that have been sealed since. So the groups keep abreast, by telling the roster's leader how far they reach.
- Entries are sent and logged in one buffer, and stored a leaf at a time. Each took two allocations at each of four places before.
- The index's leader cuts a leaf before it takes more than a leaf's worth. Without that, six streams put tens of thousands of entries into one leaf before its split was committed, and `memmove` was 36% of the nodes' time.
- Entries count as load once for each leaf, so that the planner does not chase the build.

`index_build.rs` in the simulator checks the order, the resumption and a group that needs several sorts. The planted bug `PartPaysWholeDebt` is caught by `index-build-outlasts-its-leaders`.

## What it gained

`tools/measure-index build --records 100000000 --cache-mb 256`, once, with three nodes on nine cores of a 32-core EPYC and a real disk. The other cores ran other benchmarks. It was before leaves were cut ahead.
The build took **167 s** and 806 s of processor time, beside the standard workload at 5,000 a second. No request failed, but their p99 was 115 to 160 ms while entries were sent.

## What entries cost inserts

This is not solved. `tools/measure-index inserts --nodes 6 --rate 150000`, on six cores of that computer with files in memory, gave a p99 of 6 to 10 ms without the index. With it, `49cb1986` and this version both fell behind.
