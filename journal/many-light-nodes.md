# Many lightly loaded nodes: what one box shows

Edges are now gathered, clients probe instead of resending, and an overload is refused in the client. This file has every run that we made to judge those changes together.

```sh
tools/measure/targets --program OLD --program NEW busy failover crowded
tools/measure/targets --program NEW light overload slow thousand
```

There were two sittings, each on a 32-core AMD EPYC virtual machine with one real disk, which ran nothing else. The first measured `fd11d07` and the second `0cc20cb1`, each alternately with `77fe66f`.
All were release builds, driven by their own generators. Times are in ms unless they say otherwise, and a cell lists its runs in order. No answer was wrong.

The machines shared their hosts. In the first run of each sitting, the new build's cores waited for the host for 171 and 156 s in all, and in the others for 6 to 58 s.

## Did anything get slower?

Three nodes on 8 cores ran for 8 s from new clients, after a million records. The failures struck the busiest of six nodes at 200,000 operations a second. Only the searches for the peak had failed requests.

| | Figure | `77fe66f` | `fd11d07` |
|---|---|---|---|
| 700,000 a second, pipelined | median | 4.5, 4.5, 3.6 | 4.1, 4.0, 4.0 |
| | p99 | 10.8, 11.3, 8.0 | 9.8, 11.9, 9.5 |
| | µs of CPU an operation | 8.4, 8.1, 7.5 | 8.0, 7.9, 7.8 |
| The pipelined peak | millions a second | 1.18, 1.25, 1.26 | 1.12, 1.25, 1.27 |
| 150,000 a second, 9,000 scanners | p99 | 10.8, 10.2, 7.7 | 7.7, 7.9, 9.8 |
| | µs of CPU an operation | 31, 32, 27 | 30, 31, 31 |
| 100,000 a second, with TLS | median | 5.7, 4.4, 4.1 | 4.9, 4.5, 4.5 |
| | p99 | 82, 97, 80 | **338, 181, 225** |
| | µs of CPU an operation | 60, 59, 56 | 61, 60, 60 |
| A kill | longest stall of the whole run | 81, 318, 94 | 79, 93, 56 |
| | slowest answer after the kill | 29, 37, 32 | 33, 33, 29 |
| A freeze | longest stall | 236, 245, 231 | **250, 246, 252** |
| Cut off from the other nodes | longest stall | 516, 521, 429 | 258, 245, 246 |

The tail with TLS had grown, and a freeze cost about 12 ms more. `0cc20cb1` has changes aimed at both. We repeated only the run with TLS on it, twice, and without the old build beside it.
Its p99 was **414** and 79, with 1.068 and 1.014 hops, so it is not shown to be cured.

## 90 nodes on 20 cores

This is `fd11d07`, with 2,700 scanners and 16-byte values. Each run had a fresh cluster, and began straight after 30 million records had been loaded. It lasted 20 s, and *late* figures leave out the first 10.
There was no election.

| Offered | 50,000 | 150,000 | 200,000 | 250,000 |
|---|---|---|---|---|
| Served, thousands | all | all | 196, 195, 198 | 220, 240, 234 |
| Failed, thousands | none | none | 80, 97, 30 | 535, 200, 286 |
| p99 of the first 10 s | 9.3, 9.2, 8.6 | 104, 158, 58 | failures | failures |
| Late p99 | 5.7, **144**, 5.9 | **13.9**, 9.3, 6.9 | 55, 86, 89 | failures, 983, 1,114 |
| Hops | 1.072 | 1.069 to 1.070 | 1.068 to 1.069 | 1.067 to 1.068 |
| Segments an operation | 4.43, 4.50, 4.56 | 2.92, 2.92, 2.90 | 2.74, 2.72, 2.76 | 2.63, 2.60, 2.67 |
| Late segments | 3.78, 3.92, 3.84 | 2.75, 2.70, 2.68 | 2.63, 2.63, 2.67 | 2.42, 2.52, 2.56 |
| Handoffs | 271, 281, 273 | 352, 317, 300 | 383, 343, 359 | 353, 414, 411 |
| Late handoffs a second | 0.8, 4.1, 0.9 | 9.3, 3.5, 3.1 | 2.9, 7.5, 3.8 | 6.5, 15.2, 14.4 |
| µs of CPU an operation | 196, 208, 198 | 111, 109, 109 | 89, 87, 87 | 74, 73, 75 |

So 150,000 a second is about the limit for a p99 of 10 ms, and one run in three missed it. We do not know what caused the 144 ms at 50,000. We did not try 350,000.

## Overload

This is `0cc20cb1`, with the nodes on 4 cores and 40 pipelined clients. The search for the peak raises the rate by a quarter every 4 s. On 60 nodes, `77fe66f` peaked at 45,000, 38,000 and 41,000 a second,
so the peaks below are 6.7, 7.5 and 5.2 times those.

Each cell gives the overloads of 2, 4 and 10 times the peak, which lasted 10 s each. A search can stop low, so the share is of the most that the cluster served at any rate.

| Nodes | Peak | Served, thousands | Share, % | p99 of those served | Elections | Normal after, s | Normal means under |
|---|---|---|---|---|---|---|---|
| 3 | 709,000 | 651; 628; 572 | 92; 89; **81** | **2,949**; 108; 138 | none | **not seen**; 0.5; **not seen** | 68 |
| 3 | 606,000 | 602; 629; 576 | 96; 100; 92 | 213; 89; 124 | none | 0.8; 0.2; **not seen** | 75 |
| 3 | 630,000 | 669; 619; 604 | 100; 93; 90 | **2,048**; 107; 139 | none | 1.6; 1.9; **not seen** | 46 |
| 60 | 303,000 | 274; 243; 305 | 90; **80**; 100 | 508; 655; 881 | **2**; 0; 0 | **not seen**; 0.9; 1.0 | 217 |
| 60 | 286,000 | 302; 260; 316 | 96; **82**; 100 | 467; 664; 393 | none | **3.1**; 0.6; 0.4 | 978 |
| 60 | 213,000 | 299; 263; 297 | 100; 88; 99 | **1,147**; 569; 819 | 0; 0; **1** | 0.3; **2.5**; 1.3 | 84 |

Hops were 1.00 to 1.02, every failure was a clean refusal, and the generator's own lag stayed at about 6 ms or less. *Not seen* means not within the cool-down of 3 s. The last column comes from a calm run at half the peak, and
in the second run on 60 nodes it is so lax that the times beside it say little.

Nothing collapses any more. But the bars of 85%, no election, a p99 of 250 ms (1 s on 60 nodes) and normal service within 2 s were each missed at least twice.

## A slow leader

Time allowed **one run** of each, on `0cc20cb1`. The busiest of six nodes on 8 cores was struck 5.1 s into 25 s at 100,000 a second. No request failed, and one machine was put on probation.

| Fault | Every busy group's p99 was under 10 ms after | No answer took over 250 ms after | Slowest answer |
|---|---|---|---|
| 100 ms of delay | 1.9 s | 5.1 s | 1,829 |
| One core, shared with four busy loops | 0.9 s | 1.7 s | 1,132 |

Both stayed normal to the end. The first time leaves out the backlog that a scanner works off, and the second includes it.

## 1,000 nodes on the real disk

This too is **one run**, on `0cc20cb1`, with 2.2 million records and 2,000 scanners. The steps ran in this order on one cluster, and the loads had no election.

| Offered for 10 s | Served a second | Failed | Median | p99 | Hops | Handoffs | Cores in use |
|---|---|---|---|---|---|---|---|
| 50,000 | 47,000 | none | 27 | 64 | 1.05 | 739 | 16.5 |
| 100,000 | 80,000 | 80,000 | 42 | failures | 1.06 | 720 | 18.9 |

At 50,000 every request was answered. The rate served is lower because it is taken over the time until the last answer, so some came late.

A sixth of the nodes then rejoined empty, and 3 s later new clients looked up about 600 old keys through them. No answer took more than one forward, but **203 lookups failed**. We did not keep their errors, and do not know
the cause. The step came straight after an overload, on the real disk, whereas [the earlier run](one-step-routing.md#measured) had its files in memory and a light load.

We ran that step three more times at `5cf4901`, without link-time optimisation, once after an overload of 100,000 a second. No lookup failed, and none took more than 2 forwards. The first run is still unexplained.
