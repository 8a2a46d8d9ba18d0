# Hundreds of nodes on one box, while the cluster changes

These runs of `tools/scale` were on a quiet 32-core EPYC with a real disk, built with 16 code generation units. Each is one run, and no answer was wrong. **Most missed their targets, and nothing here is mended.**

## 300 nodes on 22 cores, at 500,000 pipelined requests a second

`tools/scale --nodes 300 --usual-leaves --records 1000000 --server-cores 0-21 --client-cores 22-31 --rate 500000 --clients 9000 --connections 10 --seconds 20 fill load grow drain`, at `c39fcb38`.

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

## What to try next

- Bound the moves of cold runs for the cluster as a whole. Each costs every machine something, so their cost grows with the square of its size.
- One forwarded read makes a machine tick every 50 ms for a second, so a light load on old keys keeps all 1,000 at that pace. Let the pace follow the rate of requests.
- Admit several machines in one edition of the roster, and profile a machine that adopts one.
