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

- **The host** is the machine that leads the roster's group. It has no state that matters, so a machine that cannot reach it makes the round itself. Rounds begin 50 µs apart for each group, which is 30 ms on 300 machines. That bounds their cost, and adds up to as much to a lookup there.
- **Receipts.** A group can go back only by an election. So an answer has a digest of the terms in which the groups answered, and a caller that names it gets only the receipts of the groups that were read.
- **Later pages** carry a *proof*: the build, and the parcel's later scans that lacked entries in the first round. It is a field of its own and not a part of the cursor, since a caller may keep a cursor for hours and expect a current answer.
- **Many parcels** need no operation of their own. The client keeps 1,024 lookups under way, and the rounds do the batching. So proxies and roles needed no change.
- **A stale lookup** goes by the *watermark*. In each round a group says how long ago it last had all its entries, and the round takes the longest. That is a fact about the past, so no later failure can make it false. It only grows old.

## Why the staleness is true

| What could make it false | What prevents that |
|---|---|
| A wrong date | Only spans are sent. Each is counted from before the question was asked |
| A suspended computer | Spans are read from the cluster's clock, with the machine's own gaps added, and only when the groups have been heard |
| A silent group, or a leaf between two groups | The round's keys do not tile the key space, and the watermark stays |
| Records that came with a handoff or an election, and lack entries | A group with a debt states no lag |
| Lost entries | They begin another build, and a watermark is for one build |

It does assume that not all the machines' clocks run slow by more than 0.1%.

## How it is checked

The history checker lets a stale answer's absences be as much earlier as it states, and no more. Half the lookups of the simulator's seeds and of torture allow staleness.

| Planted bug | Its script |
|---|---|
| `LookupJoinsBegunRound`, `ProofForgetsBacklog` | `index-lookups-share-rounds` |
| `WatermarkIgnoresSilence`, `LagIgnoresDebts` | `index-stale-lookup-says-how-far` |

Our first version gave no time in the gap of a parcel with over 64 recent scans, which an old test caught.
