# A flood of lookups by parcel

*[The second attempt](#the-second-attempt) is what ships. The sections before it describe the first.*

## The problem

On [1,000 nodes with full cores](ten-times-the-size.md#machines), lookups by parcel failed and took other requests with them. On [24 hosts](the-target-on-separate-machines.md#lookups-by-parcel), more load made the cluster serve fewer, and a lookup took 164 ms well below the peak.

**The change below ends a collapse in the simulator, and [not the one of real nodes](#on-300-real-nodes).** So we took it out again, and it is [a patch](patches/windows-for-lookups.patch). It served fewer lookups in the one undisturbed pair of real runs, and could leave a machine's window at its least for good.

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

## The second attempt

The collapse also shows on 100 real nodes with four cores, and on three with cold values of 60 KB. So we built the two windows again, and mended what each run then showed.

| Part | Why |
|---|---|
| A client's lookups are one more flow, which begins with 128 places | A client that knew no route began with 16,384 |
| A machine's refusal cuts that window | In the simulator, clients refilled the places that refusals had freed. They sent 5,000 a second to be refused, and 96 were served |
| A lookup is not repeated elsewhere while it is at most twice as slow as the last | Any silence of 120 ms repeated it. The simulator's floods took 1.5 attempts for each answer, and now take 1.1 to 1.2 |
| The machine's queue is the [fair queue](admission.md), after the round | It brings shares, and refusals by deadline, with no new rule. Before the round, the window would release its lookups in bursts, and idle meanwhile |
| The window goes by each search's time beyond the quickest of the same leader | One least time for all would take every far leader for a queue. The times are forgotten if the window stays small for 30 s |
| Later pages go first within their caller's lane | With 200 callers of 16 pages each on a starved core, all lookups advanced together and many were refused halfway. That served 2.3 a second of 3.9, and the next build 3.3 of 3.7 |
| [Cold reads take their turns before the disk](#cold-reads-of-large-values) | With the windows alone, lookups of one large scan served 3,900 to 4,800 a second, where the peak was over 12,000 |

The limit of 512 lookups that read is now the window's largest size. The limit of 8,192 lookups, which refused whoever came, now refuses only a caller that has an even share of it.

### Figures

These are of a quiet 32-core EPYC, with files in memory and `rightlink bench --by-parcel 1`. The builds took turns, and no answer was wrong. "Before" is `e04f9ff2`, and "after" lacks only the bound on a window's bytes.

| Load | Before: served a second | After |
|---|---|---|
| 3 nodes on 3 cores, cold scans of 60 KB, 20,000 offered | 4,650; 7,348; 8,505 | 15,728; 16,015; 16,859 |
| The same, 170,000 offered | 15,112; 3,410; 16,346 | 14,665; 15,927; 16,726 |
| There, the median refusal in ms | 3,080; 3,359; 3,113 | 45; 45; 43 |
| 300 nodes on 16 cores, 100,000 offered | Not finished; 48,424; 58,081 | 37,649; 39,571; 74,001 |
| The same, 800,000 offered | Not finished; 12,096; 5,794 | 40,310; 37,440; 64,297 |
| There, the median refusal in ms | 11,993; 14,025 | 51; 47; 45 |
| There, failures and p99 in ms of 200 inserts a second | 19 and 5,014; 0 and 643 | 0 and 241; 0 and 253; 0 and 119 |

So the flood is served at 93 to 99% of the rate just above the peak on three nodes, and at 87 to 107% on 300. The steps below the flood on 300 nodes lasted 3 s, and their generator ran 1 to 9 s late with both builds, so **that peak is known only roughly.** Two of the three runs of the new build served less there than the old.

In the simulator, a target wait of 150 ms served a fifth more than one of 80, and nearly doubled the inserts' p99. We took 100. A least window of 16 in place of 4 served no more, and raised that p99 from 160 to 270 ms.

### Cold reads of large values

A profile of the flood showed the disk's threads copying and hashing pages for nearly half of the time. A read whose page had come went to the back of its leader's queue, while the reads ahead of it began more fetches. The pages were dropped for want of memory, and read again: 1,280 reads for 576 values in a test.
A fetched read is now answered at once, and a replica begins fetches only for about 4 MiB of answers. The wait in that queue is told to the client.

That was not enough on a starved machine. Three nodes shared one core with 24 busy loops, which left time for about 450 reads of 60 KB a second, and were offered 5,000. These are single runs, of 20 s but for the first.

| Build | Served a second | What we saw |
|---|---|---|
| Before | 267, in 10 s | |
| With the turns before the disk | 212 | The leader did over four reads for each that was of use. Four clients had 1,024 each in their sockets, where a request's time does not run |
| And failures free no places in a window that is too large | 130 | It was a wrong guess that this would do. Late answers counted as a silence, which doubled the windows |
| And a window holds at most 8 MiB of answers, and late answers tell of their queue | 447 | Every failure was shed unsent |

On three whole cores of a busy computer, the last step served 35,000 and 30,000 a second where the one before served 39,000 and 22,000, with a p99 of 42 and 59 ms against 174 and 295. So its cost at the peak, if it has one, is below that noise.

### What still stands in the way

- One client reads at most 8 MiB from one group in a round trip, which is 80 MB/s over 100 ms.
- On 300 nodes the p99 of what is served in a flood is 2.6 to 3.2 s over a run of 6 s. We have not traced it, and did not run 1,000 nodes.
- A client still sends all its lookups to one machine.
- A flood of puts of 64 KiB served 2,500 a second where 3,500 were served below the peak, with 2.3 attempts for each. A leader's `OVERLOADED` does not cut the window, since the group's reads share it. Large writes would need a flow of their own.
