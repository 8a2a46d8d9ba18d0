# Lookups by parcel that do not cost the whole cluster

## The problem

[Each lookup asked every group](parcel-index.md) what it had yet to index. With `49cb1986` it took 107 µs of processor time on 3 nodes and 11,924 µs on 300, where 339 were answered a second. The target is 50,000.
Each page of a long answer asked again, so [long lookups went partial](a-partial-answer-taken-for-a-wrong-one.md) while the index lagged. Each answer also had a receipt of every group.

The floor is one read of the entries and one of each record. A complete answer also needs word from every group that is later than the request, and nothing says that this word must be its own.

## The options

| | Verdict |
|---|---|
| Each machine shares a round among its own lookups | Not enough. With callers on all of 300 machines, there are 300 rounds of 600 questions at a time |
| Send all complete lookups to one machine | That machine's thread bounds the cluster |
| A round has every group flush its entries, and names no parcel | Each leader then writes to each group of the index in every round, and a lookup waits for those commits |
| A round brings back all that is unindexed | Its cost grows with the inserts, and falls on one machine |
| A quiet group promises to speak up before it acknowledges a write | Inserts would wait for the index |
| **One host makes the rounds for all machines, with a hash of each parcel** | A parcel costs each group four bytes, and a group that owes nothing does not look at them |

## The design

- **The host** is the machine that leads the roster's group. It has no state that matters, so a machine that cannot reach it makes the round itself. Rounds begin 50 µs apart for each group, which is 30 ms on 300 machines, and further if they are slow. That bounds their cost, and adds up to as much to a lookup there. Groups that had no keys are asked only if the others do not tile the key space.
- **Receipts.** A group can go back only by an election. So an answer has a digest of the terms in which the groups answered, and a caller that names it gets only the receipts of the groups that were read.
- **Later pages** carry a *proof*: the build, and the parcel's later scans that lacked entries in the first round. It is a field of its own and not a part of the cursor, since a caller may keep a cursor for hours and expect a current answer.
- **Many parcels** need no operation of their own. The client keeps 1,024 lookups under way, and the rounds do the batching. So proxies and roles needed no change.
- **A stale lookup** goes by the *watermark*. In each round a group says how long ago it last had all its entries, and the round takes the longest. Stale lookups have it renewed every 250 ms, or every 2.4 s on 300 machines. That is a fact about the past, so no later failure can make it false. It only grows old.

## Why the staleness is true

| What could make it false | What prevents that |
|---|---|
| A wrong date | Only spans are sent. Each is counted from before the question was asked |
| A suspended computer | Spans are read from the cluster's clock, with the machine's own gaps added, and only when the groups have been heard |
| A silent group, or a leaf between two groups | The round's keys do not tile the key space, and the watermark stays |
| Records that came with a handoff or an election, and lack entries | A group with a debt states no lag |
| Lost entries | They begin another build, and a watermark is for one build |

It does assume that no machine's clock runs slow by more than 0.1%, since no span can be stated without a clock. The simulator's run up to a third slow. In one seed all four ran at 0.68 to 0.84 of the true rate. The watermark was right, but its age of 806 ms was stated as 644.
The checker had made no allowance. It now stretches a stated staleness by the factor that the run's clocks may be off, and no more.

## What it costs

`tools/measure/index lookups`, once each, on a 32-core EPYC whose other cores ran other benchmarks. Eight callers had up to 1,024 lookups under way each, and every answer was checked. The 3 nodes had three cores, and the 300 had sixteen. Times are all that the nodes used, with nothing taken off for idling.

| Scans of a parcel | Nodes | Groups with records | Complete, a second | µs each | Stale, a second | µs each |
|---|---|---|---|---|---|---|
| 1 | 3 | 2 | 98,400 | 23 | 82,800 | 26 |
| 1 | 300 | 14 | 31,200 | 389 | 40,700 | 379 |
| 5 | 3 | 6 | 24,100 | 84 | 26,500 | 75 |
| 5 | 300 | 105 | 20,600 | 581 | 29,900 | 380 |

So 300 nodes cost 17 and 7 times as much as 3, where it was 110, and **the aim of 3 is not met.** Nor is a stale lookup's cost the same at any size. The greatest staleness that was stated was 5.4 s.

Before rounds were paced by their duration and spared groups without keys, the 300 took 680 and 1,503 µs for a complete lookup, on nine cores and with four callers. We did not measure those changes apart. With 100 callers on three cores that version's run failed, and we did not keep the reason.

The rounds are no longer the cost, since a stale lookup hardly needs them and costs as much. On four crowded cores the five busiest of the 300 nodes used 34 µs for each stale lookup, and the other 295 used the rest.

### At an equal rate

Those runs were at each cluster's peak, where 3 nodes work in large batches and 300 cannot. `tools/measure/index offered` gives both the same 50,000 lookups a second, with lookups by key beside them. These are single runs in `--release`, with one scan for each parcel. They were before a build spread the index.

| Processor time, µs | 3 nodes on 3 cores | 300 on 24, with records in 238 groups | Ratio |
|---|---|---|---|
| A lookup by key | 46 | 282 | 6.1 |
| A stale lookup by parcel | 56 | 400 | 7.1 |
| A complete one | 50 | 409, at the 35,000 a second that it reached | 8.2 |

A lookup by key asks one group at any size, and it grows nearly as much. So the cause is not in `where`. We infer that a machine which gets 170 requests a second wakes for each, and wakes a follower to confirm its lead. We had suspected pings and searches for leaders.
The stale lookup held 50,000 a second on the 300 nodes, with a p99 of 88 ms. The complete one came through five machines, each of which reads 512 at a time.

## What is left

- On [1,000 nodes with full cores](ten-times-the-size.md#machines), most lookups failed where those by key only slowed down.
- To get within 3 times on one computer, a read must not wake three machines. That takes leases, which would make safety depend on clocks, or reads from any replica for stale lookups.
- Each record is a search of its own, at about 13 µs. One question for each group, with all the keys that a poll has for it, should cost a third of that.

## How it is checked

The history checker lets a stale answer's absences be as much earlier as it states, and no more. Half the lookups of the simulator's seeds and of torture allow staleness.

| Planted bug | Its script |
|---|---|
| `LookupJoinsBegunRound`, `ProofForgetsBacklog` | `index-lookups-share-rounds` |
| `WatermarkIgnoresSilence`, `LagIgnoresDebts` | `index-stale-lookup-says-how-far` |

Our first version gave no time in the gap of a parcel with over 64 recent scans, which an old test caught.
