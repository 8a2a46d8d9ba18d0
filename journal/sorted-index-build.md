# Building the parcel index in its own order

## The problem

A build sent entries in the order of their records, so each landed in another leaf of the index. Beyond the cache it made [10,000 to 30,000 a second](bugs/506-large-index-builds-slowly.md), and 100 million records were never finished.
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

`tools/measure/index build --records 100000000 --cache-mb 256`, once, with three nodes on nine cores of a 32-core EPYC and a real disk. The other cores ran other benchmarks. It was before leaves were cut ahead.
The build took **167 s** and 806 s of processor time, beside the standard workload at 5,000 a second. No request failed, but their p99 was 115 to 160 ms while entries were sent.
With leaves cut ahead, 12 million records took 21 s and 84 s of processor time, on four cores with a cache of 32 MiB. That is 7.0 µs a record against 8.1, at another size, so the gain of cutting is not shown by itself.

With 100 million records indexed, a scan from the end and a count with no upper bound took 12 and 11 ms, as they did without the index. `status` took 0.22 s against 0.01 in all three runs, just after the load had ended. That is one pause between two of its censuses, and it also happens after a load with no index. After a rest, with 10 million records indexed, it took 12 ms.

## What entries cost inserts

The aim was a p99 within twice that without the index, at 150,000 inserts a second. **It is not met.** These are single runs of `tools/measure/index inserts --nodes 6 --rate 150000`, on six cores of that computer with files in memory. Without the index those cores were nearly full, and the p99 was 6 to 16 ms.

| With the index | Served a second | p99, ms | Failed |
|---|---|---|---|
| `49cb1986` | 145,000; 139,000; 138,000 | 864; timeouts; 1,028 | 0; 30,044; 0 |
| New entries [256 at a time](patches/small-index-batches.patch) | 136,000; 127,000 | Timeouts | 71,388; 77,689 |
| As it is, gathered for 200 ms | 132,000 | Timeouts | 178,882 |
| 512 entries in flight, gathered for 600 ms, and at most 64 leaves saved in a poll | 150,000 | 102 | 0 |
| 512 in flight, gathered up to 4,096, and 16,384 leaves left unsaved | 150,000 | 840 | 0 |

**So this version is worse than `49cb1986` in that overload.** Most of the cause is that entries count as load once for each leaf, presumably since the planner then spreads the index less. These are four runs each, with four such clusters side by side:

| With the index | Thousands served a second | Failed |
|---|---|---|
| `49cb1986` | 141 to 150 | None |
| As it is | 126 to 149 | 0; 90,300; 192,194; 272,865 |
| With each new entry counted | 146 to 149 | 0; 523; 14,236; 19,351 |

Each new entry counts again now.

We guessed that the tail was the burst of entries every 200 ms, and smaller batches only made it worse. The last two rows spare the inserts by letting the index fall 11 s behind, and a window of 512 would starve an index that lies in many groups.

The cost is in the index's leaves. With over 2,048 unsaved, a group saves a leaf again after nearly every entry, with all that it has taken since it was last written whole. The store's thread was 31% of the nodes' time, and searching and copying leaves another 20%.

[A redo log](redo-log-of-entries.md) has since removed those saves.

## Spreading the range first

A build's entries all went to one group, and nothing moved them but the balance of disks. Lookups did not count as load either. So one machine's thread bounded the lookups of a whole cluster.

| | Verdict |
|---|---|
| Cut the range evenly by the first bytes of an id | Real ids share a carrier's prefix, and would all land in one part |
| Gather a sample on one machine, and cut at its quantiles | Its parts are the most even, but it needs a coordinator that outlives failures |
| **Each group cuts at the entries of a few of its own records** | It needs no state, and uses the scattering of bulk loads. Parts are of random sizes, and ordinary moves correct what matters |

The groups make about 128 cuts, or two each, while they sort. They send nothing for two seconds. A cluster with less than 16 runs of data makes none. Reads of entries now count as load, too.

## What is left

- A scan that is purged during a build may have its entry in a run, which is then stored after the purge. No lookup shows it.
