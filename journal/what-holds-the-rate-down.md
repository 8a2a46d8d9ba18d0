# What keeps three nodes from 900,000 a second within 10 ms

These are of one sitting on a quiet EPYC, with three nodes on 8 cores and one generator for all. *Now* is a [guided build](fewer-moves.md) without link-time optimisation. It had [the logs' turns](turns-at-the-disk.md), and did not yet have the [fair queue](admission.md). No answer was wrong.

## The peak

Each figure is the last 3 s of a run of 5 s, in which 1,800,000 a second were offered. The runs took turns.

| Thousands a second | First round | Second | Third | µs an operation in the third |
|---|---|---|---|---|
| `49cb1986` | 878, with half a core stolen | 1,012 | 1,113 | 4.9 |
| Now, with the default of one shard | 1,040 | 1,082 | 1,184 | 4.6 |
| Now, with `--shards 2` | 1,448 | 1,347 | 1,459 | 4.7 |
| And an I/O thread for each | | | 1,485 | 5.1 |

So the default gained 6 or 7%, and two shards serve 1.3 times as much as the release. The aim was 1.5. The floor is 3.0 µs.

## Five minutes at 500,000 a second

This is one run with default settings. No request failed, and the medians were 2.1 ms for a lookup and 3.9 for an insert. **Only 7 of the 30 spans of 10 s had a p99 within 10 ms,** so we did not try 900,000, which misses in its first seconds.

| Seconds | p99 of each 10 s, ms | µs an operation: all; machines; store; readers | Idle cores | Page faults a second |
|---|---|---|---|---|
| To 50 | 8.5, 9.2, 8.1, 8.4, 21 | 11.0; 4.5; 0.6; 0.1 | 2.3 | 220 |
| To 100 | 7.0, 28, 12, 19, 8.3 | 11.4; 4.6; 0.8; 0.3 | 2.1 | 33 |
| To 150 | 9.1, 36, 13, 15, 13 | 11.9; 4.8; 0.9; 0.6 | 1.8 | 1,344 |
| To 200 | 16, 15, 38, 14, 28 | 12.4; 4.9; 1.4; 0.9 | 1.6 | 1,848 |
| To 250 | 25, 37, 14, 19, 49 | 12.4; 5.0; 1.4; 0.9 | 1.6 | 2,113 |
| To 300 | 18, 12, 33, 20, 13 | 12.3; 4.8; 1.4; 0.9 | 1.6 | 1,918 |

Pages came from the system's cache. Memory peaked at 1,255 of its 1,280 MiB.

## What stands in the way

| Obstacle | How we know | The next design |
|---|---|---|
| **Stalls in an aged store,** with cores to spare | The spans from 110 s on all miss, while age adds only 1.3 µs. Sealing and the page faults both begin then. The faults suggest that the heap is returning its gaps to the system, which an ordinary load was not meant to cause. We have not told the two apart | Keep the cache far enough from the bound that a steady load never purges. [Seal by joining pages](cold-reads.md#what-else-grows-with-age), which also spares the disk that the log shares |
| **One default cannot suit both loads** | One shard's thread is full at 1,100,000 with 2.5 cores idle, and two shards ruin scanners | The founding groups of the second shards have no member among the first, so they cost nothing while they have no edges. Have the planner leave them so until a node's first thread is short of time. It must then judge fullness by node, or it would move the edges there at once |
| **The cost of an operation** | 900,000 a second leave 8.9 µs. A young store takes 7.6 with two shards, and age adds 1.3 | Nothing in the profile but `memmove` is over 3%, and [removing moves gained 4%](fewer-moves.md). A gain of a third would take batches in place of requests, from the socket to the leaf and back, with no allocation for each |
| **Large values** are written 2.6 times, and a leaf holds only seven of 4 KiB | At 10,000 inserts a second on a busy computer, the machines' threads took 70 µs for each with leaves of 32 KiB, and 43 with leaves of 256. Overloaded on the EPYC with two shards, they stored 20,000 and 38,000 a second, and forwarded many requests. Each is one run | Let a leaf have at least a few dozen records, whatever their size. The bounds on memory assume 32 KiB. That cannot reach 40% of `dd` by itself: two writes of each value would then take four fifths of the disk, so a page must refer to the values where the log wrote them |

## What was not worth building

- **Sealing by joining, for its processor time alone.** The layouts take 0.2 µs of 12, and their reads and writes perhaps twice that.
- **`io_uring` for cold reads.** From the system's cache the readers take 0.9 µs, of which waking and sleeping is about a sixth. It may still pay when reads reach the device, which these runs did not test.

Two earlier sittings had 1 to 3.6 of the 8 cores stolen in most runs. We used only their first runs, which had little.

## Purges and sealing, told apart

A later sitting ran 500,000 a second for 160 s, with a `--release` build of `6b9da32d` and [switches](patches/regression-switches.patch) that time purges, punched holes and long turns.
**Each row is one run.** No request failed and no answer was wrong. The second had eleven times as much time withheld by the host, so their p99s cannot be compared.

| Change | p99 of each 10 s, ms | Purges | Turns over 5 ms, in ms for each 10 s from 100 s on | Peak, MiB |
|---|---|---|---|---|
| None | 11, 13, 13, 12, 10, 87, 18, 11, 48, 24, 16, **118**, 24, 23, 35, 35 | Three between 110 and 120 s, and one after 150. They took 210 to 255 ms each | 100, **2,212**, 196, 220, 293, 502 | 1,254 |
| The cache gives way 96 MiB sooner, and no holes are punched | 29, 14, 23, 17, 61, 24, 17, 32, 28, 72, 18, 21, 19, 77, 26, 27 | None | 127, 186, 121, 266, 268, 429 | 1,160 |

- **A steady load does purge,** first when sealing begins, and that span was the run's worst. Long turns took ten times as long in it as in the spans beside it.
- **Purges are not the whole cause.** Without any, long turns still grow after 130 s, and no span came near 10 ms. Neither did the first five spans of either run, on this host and without a guided build.
- Punching holes took at most 47 ms of any 10 s, so it is not the cause. Slow commits did not grow with age.

**Nothing was changed, and the target is still missed.** The earlier margin costs 96 MiB of cache, and one pair shows no gain in the p99. The next design is to purge a few megabytes at a time, and then to profile the long turns of sealing.
The switches for a beat, for direct writes and for no sealing were built and not run.
