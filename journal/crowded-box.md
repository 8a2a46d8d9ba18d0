# Hundreds of nodes on one box, while the cluster changes

These runs of `tools/measure/scale` were on a quiet 32-core EPYC with a real disk, built with 16 code generation units. Each is one run, and no answer was wrong. The first two sections show the problem, which was bug 202. The rest says what caused it, and what was changed.

## 300 nodes on 22 cores, at 500,000 pipelined requests a second

`tools/measure/scale --nodes 300 --usual-leaves --records 1000000 --server-cores 0-21 --client-cores 22-31 --rate 500000 --clients 9000 --connections 10 --seconds 20 fill load grow drain`, at `c39fcb38`.

| Step | Failed | p99 of each 10 s, ms | Longest stall, ms | Target |
|---|---|---|---|---|
| Steady, on 15 cores | none | 14, 14 | 47 | A p99 of 15 |
| 150 nodes join on the same cores, in 18 s | **995,080** | failures | **6,649** | A stall of 500 |
| Straight afterwards, 45 are drained. That took 28 s, of which the load saw 18 | **1** | 1,532, 76 | **4,943** | The same |

An earlier build had a p99 of 19 and 15 ms in two runs of 10 s. We did not profile the growth. The nodes had seven cores to spare, and each edition of the roster wakes all of them, so we guess that the box was full.
Growing from 48 nodes to 72 under 2,000 requests a second stalled for 58 ms, and draining seven for 196, on a busy computer.

## 1,000 nodes with leaves of eight records, offered 50,000 a second by 2,000 scanners

The bulk load of 2.2 million records takes 9 s, and leaves data on under half of the machines. They then even that out with 50 to 110 handoffs a second, for longer than any of our runs lasted. **With no requests at all that takes 12 to 17 cores,** since every move is relayed to every machine.
So all these loads ran beside it, and we have no figure for a filled cluster that has come to rest.

| Load | Served a second | Failed | Median, ms | Cores |
|---|---|---|---|---|
| 6 s, about 12 s after the bulk load | 29,850 | 15,364 | 2,294 | 25 |
| 12 s, about 18 s after it, at `c39fcb38` | 31,838 | 114,274 | 1,958 | 25 |
| Three of 6 s in a row: with the usual 9 ms between a busy machine's turns | 40,110 | 202 | 963 | 25 |
| Then with 1 ms | 43,717 | 200 | 257 | 24 |
| Then with 3 ms | 42,336 | none | 29 | 19 |

The handoffs fell from 90 to 48 a second over the last three, so they do not show that a shorter pause helps. On 300 nodes, 3, 1.5 and 0.6 ms gave medians of 5.7, 5.2 and 9.1 ms. We left it as it was.

The step that kills a node gave no figure in two tries, because the script could not start another process. The nodes have about 7,400 threads. We did not find out which limit was reached, or whether the kill adds threads.

## The causes

We repeated the runs, sampled the cores, the disk and each node every two seconds, and took profiles.

**The cores were full, and the kernel divides them by thread and not by need.** The steady load took 18 of the 22. During growth and drains all were in use, and each of the ten busy leaders fell from a whole core to half of one.
Of the failures, 99.7% were requests that a client shed unsent. There was no probation, and no election beyond those of new groups and a few transfers. A write to the disk took half a millisecond throughout.

**The profile was flat, since the cost lies in waking.** By our estimate, a process with cold caches takes about 200 µs for each wake-up, whatever it then does. One request a second, or any news of the roster, kept a machine at 20 ticks a second,
which with its mates' heartbeats and the relays made about 85 wake-ups. With no requests, 1,000 nodes sent 62 envelopes a second each, and used 13 to 19 cores.

**Starting a node is dear.** It takes 75 to 150 ms of processor time, more if it touches memory ahead, and 32 were started at once. Each `local start` also took a census of all nodes while it waited.
With that census put off and nothing else changed, growth still failed 429,002 requests and stalled for 5.7 s, and the drain failed 87,589.

**The scrub used up the process ids.** A minute after their start, all 1,000 nodes began a pass together. Its reads were not in the background queue, so each node started about 21 threads for them, and the computer's 32,768 ids ran out.

## The changes

A computer is *crowded* if it has five machines or more for each core. The first four changes apply only there, since a machine with cores of its own gains nothing by them.

| Change | Its own gain |
|---|---|
| A machine stays [quiescent](quiescence.md) until it has 500 requests or messages a second, or is asked who leads a group. A write or a handoff gets one early tick | In the simulator, nine machines with two lookups a second send under 13 envelopes a second each, and not 43 |
| Relays, the scrub and operators' questions ask for no early tick, and the roster is announced a quarter as often | With the changes above and below it, 48 simulated machines on three cores grow and drain in 15 to 17 s and not 23 to 26, in seven seeds. The slowest answer took 0.5 to 1.4 s, and before that 0.6 to 1.9 |
| Quiescent mates tick together, so that they hear each other with warm caches | 90 idle nodes used 0.233 and 0.157 cores, and not 0.270 and 0.186, on a busy computer |
| The scrub rests for 1 to 16 minutes, drawn at random, before every pass | See below |
| The scrub reads in the background | 11 reading threads a node and not 21, when the disk is at its limit |
| A machine that is short of cores pauses for at most 3 ms between turns, and not 9 to 20 | The median of 180 scanners on 90 nodes and three cores fell from 35 ms to 11, for 2.2 cores and not 1.7 |
| It does not pause while entries wait to be applied | Not measured alone |
| `local start` takes turns, which makes about nine starts a second, and takes no census for two seconds | Growing 60 nodes on five cores stalled for 262 ms, and without turns for 2,256. The first run also had the common ticks. **This paces the measured growth itself.** On separate computers a start takes nothing from the old ones |
| `drain` takes its census every 1.9 s among 450 machines, and not every 0.6 | Not measured alone |

We did not pace growth by the clients' latency. It would have made the same work last longer, and most of that work was of no use.

## Afterwards

These are single runs on the quiet computer, with the first command above and `--seconds 26`, and with `tools/measure/scale --nodes 1000 --server-cores 0-27 --client-cores 28-31 --seconds 10 fill load kill rest idle check`. No answer was wrong, and `check` found a sound tree of depth 4.

| Step | Failed | Longest stall, ms | p99, ms | The generator's own lag at p99, ms | Cores |
|---|---|---|---|---|---|
| 300 nodes, steady | none | 262 | **85** | 73 | 14 |
| 150 join, in 17 s | none | 263 | 79 | 60 | 18 |
| 45 are drained, in 9 s | none | **963** | 122 | 95 | 19 |
| 1,000 nodes straight after their bulk load, serving 49,971 a second | none | 902 | 276 | 134 | 18 |
| The busiest is killed, and 49,991 are served | none | 729 | 430 | 393 | 17 |
| Those 1,000 with no requests | | | | | **9.2** |

**The drain misses its target of 500 ms.** The busiest groups answered within 100 ms throughout, and the first group within 416. We did not find the cause.

**The steady p99 was 14 ms before.** The generator had changed meanwhile, and its own lag accounts for most of the 85. The busiest group answered every request within 36 ms of its sending. We did not find why it lagged.

**The idle figure is that of a mistake.** The first pass of the scrub, over empty replicas, ended before a machine knew that it was crowded, so the second still began everywhere at once. The disk stayed at its limit of 33,000 reads a second, 589 machines went on probation,
and 2,274 elections followed. The lowest that we saw later, during `check`, was 3.6 cores. A machine now knows from its start, and rests before its first pass too. Thirty filled nodes on three cores then read 768 pages in their first 65 s. We have not run 1,000 nodes since, so **the target of 3 cores is not shown to be met.** The same early pass ran during the drain.

## What it costs, on a crowded computer only

- News of a move travels a quarter as fast between quiet machines, so their copies are stale for longer. That costs hops: 1.06 and 1.08 a request above.
- A silent failure of a lightly loaded leader is noticed as in any quiescent triple. In the simulator, a request that meets one is served within 0.6 s.
- Damage that nobody reads may lie for 16 minutes and not one before a pass begins, and the pass takes four times as long.

## What we got wrong

- At first a question about a leader only marked the machine as roused, and it stayed slow until its next tick. A frozen leader then cost a request 822 ms.
- We suspected the roster's planner, the checkpoints of each edition and the roll call of a retired group. None showed in the profiles.

## What to try next

- Find what the first group waits for during a drain.
- Bound the moves of cold runs for the cluster as a whole. While they lasted, 1,000 nodes still used 8 cores.
- Machines that share a disk should not put each other on probation when it is at its limit.
