# A flood of lookups by parcel

## The problem

On [1,000 nodes with full cores](ten-times-the-size.md#machines), lookups by parcel failed and took other requests with them. On [24 hosts](the-target-on-separate-machines.md#lookups-by-parcel), more load made the cluster serve fewer, and a lookup took 164 ms well below the peak.

**The change below ends a collapse in the simulator, and [not the one of real nodes](#on-300-real-nodes).** So we took it out again, and it is [a patch](patches/windows-for-lookups.patch). It served fewer lookups in the one undisturbed pair of real runs, and could leave a machine's window at its least for good. Its test stays, and is expected to fail.

The simulator shows a collapse with twelve machines on two cores. Three things were missing, and other requests have all three.

1. **Nothing held a lookup's searches back.** They reach the leaders as messages, which are served before any client's request. Each machine let 512 lookups read, with up to 64 searches each, however slow those were. So seconds of work stood ahead of each insert, and searches outlasted their 1.2 s.
2. **A client had no window for them.** A request without a key was in no flow, like an operator's. An overload was sent in full, and repeated at other machines, which then filled their 512 too.
3. **A machine read for a lookup that had any time left.** In a long queue, each began just before its client gave up.

We had guessed that the searches needed their lookup's deadline. They end within 1.2 s anyway, and we left them without it.

## The design

- **A machine's window** has 16 to 512 lookups (`machine/parcels/window.rs`). It grows while most searches are quick and it is in use, and shrinks while most are slow. A search is slow after 100 ms and twice the quickest that the machine has seen.
- **A client's lookups are a flow** in a lane of their own, with the window and the queue that a group has. Each answer says how long it waited for its turn to read, in the field that already told of queues.
- **A lookup is refused** as `OVERLOADED` if it has less time left than it has waited to read.

None of this changes what an answer holds. A round still begins after its lookups arrived.

## In the simulator

Its work costs some fifty times as much as a real machine's. The first table is of `crates/sim/tests/sim/parcel_floods.rs`: 6,000 complete lookups a second of five scans each, beside 300 inserts, from the sixth to the tenth second. The refusal by time left is in all rows.

| | Whole answers a second | p99 of inserts, ms | Median time to a refusal, ms |
|---|---|---|---|
| Neither window | 0 | 2,588 | 5,000 |
| The client's | 129 | 2,336 | 3,649 |
| The machine's | 353 | 823 | 5,000 |
| Both | 555 | 393 | 123 |
| Both, in eight more seeds | 421 to 541 | 355 to 520 | 115 to 150 |

The rest are single runs of a variant with 500 puts and gets a second, in their third period of 4 s. "Before" has none of the change.

| Machines, cores, clients; lookups a second | Whole answers a second, before and after | p99 of the others, ms | The others' failures a second |
|---|---|---|---|
| 12, 2, 8; 10,000 stale ones of one scan | 18; 1,221 | 3,805; 363 | 0; 0 |
| 12, 2, 8; 6,000 of five scans | 0; 497 | 4,512; 353 | 61; 0 |
| 48, 8, 40; 4,000 of five scans | 1; 725 | 4,396; 425 | 3; 0 |

Stale lookups beside a dead machine or dead groups were served as before. With round trips of 80 ms and a sudden 1,000 lookups a second, the median was 1.2 s in the first 4 s where it was 0.74, and the same after that.

## What we tried and left

| | Result |
|---|---|
| A window that begins at 512 | At a sudden 10,000 a second, the others' p99 was 1.5 s in the first 4 s and 3.0 in the next. Beginning at 16, it was 0.66 in both |
| A least window of 4 | On 48 machines it halved the others' p99, and served a fifth fewer lookups |
| Waiting three times as long for the host, before a machine makes a round itself | No change on 48 machines. In the overload below, the others' 35 failures a second became none. It would also delay the answers that a host cannot give |

## On 300 real nodes

This is `tools/measure/index offered --nodes 300 --cache-mb 64 --records 200000 --rate 30000 --seconds 6 --rest 2`, with development builds, seven cores of an EPYC for the nodes, and files in memory. Stale lookups alone fill those cores. The builds took turns, and no answer was wrong.

| Build | Core-seconds that the hypervisor withheld | Stale lookups that failed, of 180,000 | Complete ones | Their p99, s | Requests of the mix with a tenth of lookups by parcel |
|---|---|---|---|---|---|
| Before | 0 | 0 | 133,936 | 12.9 | 31,953 |
| After | 0 | 0 | 154,554 | 9.8 | 70,644 |
| Before | 6 | 0 | 147,013 | 14.6 | 89,290 |
| After | 46 | 58,357 | 158,885 | 5.5 | 85,343 |
| Before | 131 | 162,006 | 168,464 | 13.0 | Not reached |
| After | 30 | 0 | 171,745 | 5.0 | 76,342 |

No lookup by key failed in the five runs that reached them. **So the aim is missed.** The overload ends sooner, but no more is served, and in the one undisturbed pair it was less. On three nodes that pair served 73,000 and 89,000 complete lookups a second, and 92,000 and 88,000 stale ones.

We then logged the rounds of 250 nodes on three cores of a busy computer, at 20,000 complete lookups a second. Three runs ended, and 72 to 93% failed in each.

- In one, 18 machines gave up on the host and made 54 rounds themselves. Those asked 27,000 questions, where the host's asked 20,000, and only seven were complete.
- In the other two, machines waited four times as long for the host, and none went alone. So that adds to the collapse, and is not its only cause.
- There the host's rounds took 88 and 213 ms at the median, and asked about 280 groups each. They passed 33,000 and 47,000 lookups on to be read, and 27,000 and 7,000 were answered.

Our next guess is that the rounds take the cores, since their pace allows at most 500 µs for each group however slow they are. Searches are then slow for a reason that a smaller window does not remove, and it only costs them their batches. We have not tested that.

## The 164 ms

The guess that the window of 512 caused it does not hold in the simulator. With round trips of 3.5 ms and free work, one machine served 20,000 lookups a second at a median of 33 ms. The window bound it only at 31,000, which is about what its thread can do.

The round is the likelier cause, since it waits for the slowest of all groups, and those hosts had a p99 of 36 ms for one round trip. With a tenth of the messages up to 60 ms late, 5,000 complete lookups a second on 24 machines took 59 to 87 ms at the median, and stale ones 19.
Four or eight rounds at once, where there are two, gave 46 to 73 ms. That overlaps, and costs the host more with each machine, so we kept two. We have not run this on separate machines.

## What is left

- Receiving a request still costs its machine time. With 200 clients that send 3,000 requests a second one by one to 24 machines on two cores, no lookup was answered and 7% of the others failed. Lookups by key did worse there: 2% were answered, and nearly all of the others failed.
- A client sends all its lookups to one machine, whose thread then bounds them.
- A machine never forgets its quickest search. If all its links become over 50 ms slower for good, its window stays at 16 until it restarts.
