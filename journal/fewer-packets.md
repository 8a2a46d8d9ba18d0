# Fewer packets and wake-ups on machines that are lightly loaded

**The problem.** On three busy nodes an operation costs 8 µs pipelined. On 90 lightly loaded ones an outside review measured about 100 µs, and 6 to 7 TCP segments.
A machine with a few thousand requests a second batches nothing. Each read woke an I/O thread, the machine's thread, two followers, the machine's thread twice more and
the I/O thread again, and each write added three syncs. In a virtual machine, one wake-up costs as much as serving ten requests.

`tools/measure/load` now prints the segments and the wake-ups for each operation. The floor is about three segments for a scanner with its own connection: the request, the reply,
and an acknowledgment of the reply, since the scanner's next request comes later than TCP will wait.

## What was built

### Thrifty replication (`replica/raft/thrifty.rs`, `cluster/outbox.rs`)

A leader hurries only the followers that a majority needs. The spare follower is not asked about reads, and gets its entries up to 10 ms later. If an exchange takes
more than twice the usual time and a millisecond, it goes to the spare follower too, and whoever answers last becomes the spare.

Underneath is one mechanism: a message may be given a deadline, and leaves with the next envelope to its machine or at that deadline. It serves the spare follower's
entries, and also lets a follower's confirmation of a read share a packet with its acknowledgment of entries. To the receiver this is a delay in the network, so Rule 7 needed no new argument.

| Option | Outcome |
|---|---|
| Count an acknowledgment of entries as a confirmation | Not built. It must then carry the round, or a late one would confirm a read that arrived after it was sent. Two messages in one packet cost the same |
| Ask the follower with the shortest measured round trip | Not built. A heartbeat's round trip says nothing of the disk, and a frozen follower keeps its good figure. A race measures the thing itself |
| A fixed time before hedging | Not built. It is either too long on one box or always exceeded between zones |
| Hedge after 10 ms at the latest | Built first, and wrong. With a round trip of 14 ms every exchange was late, and a read cost 4.6 envelopes in the simulator. With 50 ms it costs 2.7, heartbeats included (`sim/tests/sim/packets.rs`) |
| Spare a follower that is busy with its own clients | Built first. On three busy nodes it saved next to no processor time, and added about 0.4 ms to the median, since a commit waited for one given follower and not the quicker of two. Such a follower is no longer spared |

**A side effect on elections.** The two followers' logs now nearly always differ, and the one that is first in line to campaign may have the older. The other used to wait its turn of 15 ms
even after it had refused that candidate, because it counted the dead leader as being ahead of it. It now stands at once.

### Sockets on the machine's own thread (`server/src/clients/`)

[server-threads.md](server-threads.md) found that no I/O threads is the cheapest, and that it runs out of its one core. It then chose once, at start. Now the choice follows the load.
Each room of connections has its own event loop, and the whole room is lent to an I/O thread when the machine's thread uses 70% of a core, or meets 256 requests in one turn. It comes
back after a second below 60%. We moved rooms and not single connections, because a reply finds its connection by the room's number.

### Gathering requests without delaying peers (`server/src/runtime/pacer.rs`)

The old pacer slept outright, so that a commit could wait out a nap, and it paced by the number of connections alone: a leader with 450 scanners waited 170 µs and gathered one or two requests.
While the machine's thread has the sockets, it now leaves only the clients' unwatched, and answers peers and the disk at once. The interval is a sixteenth of the mean time between one connection's
requests, and at most 2 ms. A client that sends as soon as it is answered therefore loses little, and scanners, which are idle nearly all the time, are gathered in full.

With I/O threads, the machine's thread still sleeps outright. We reckoned that it would be woken about eight times in each interval there, and did not try it.

27 nodes on 6 cores of a shared Xeon, 810 scanners of two depots, data in memory, single runs of 5 s. Runs with the same settings differed by up to 30% in CPU, so we could not tell the last three rows apart, and kept the middle one.

| | CPU, µs, at 16,000/s | Wake-ups | Segments | p99, ms | CPU at 45,000/s | Wake-ups | Segments | p99 |
|---|---|---|---|---|---|---|---|---|
| Before | 214 | 3.9 | 6.6 | 2.5 | 87 | 1.35 | 3.5 | 5.2 |
| At most 1 ms | 124 | 1.3 | 4.0 | 4.0 | 62 | 0.61 | 2.6 | 5.1 |
| **At most 2 ms** | 125, 95 | 1.1, 1.0 | 4.2, 4.1 | 4.6, 5.1 | 54, 48 | 0.55, 0.52 | 2.5, 2.7 | 4.4, 4.0 |
| At most 3 ms, and a sixth of the time between requests | 97 | 1.0 | 4.3 | 6.6 | 47 | 0.40 | 2.4 | 5.5 |

**The price** is about a millisecond on the median when nothing is short of cores: 0.9 ms became 2.0 in the first of those runs.

### Reads go to followers when the leader asks (`cluster/load/offload.rs`)

A pipelined client used to read from followers whenever eight of its requests were open at one leader ([follower-reads.md](follower-reads.md)). That holds for most proxies, whose leaders have time to spare.
A scanner never did. Only the leader knows whether it is the limit, so each response now names the percentage of clients that should go. After a second's wait ([below](#what-had-slowed-three-nodes)), it rises by a third in each quarter of a second in which the machine is
more than 85% busy and a follower leads less than half as much, and falls slowly below 60%.

**A wrong guess.** We first steered it by the machine's own thread, and it never engaged. With the node's core full, that thread was running or waiting 40% of the time: an I/O thread was the limit.
The measure is now the busier of the two kinds (`server/src/overload/saturation.rs`).

One depot, 2,000 scanners with their own connections, three nodes on one core each of a shared Xeon, data in memory, single runs of 9 s from an empty cluster:

| Offered | Reads by | Served | Median, ms | p99, ms |
|---|---|---|---|---|
| 100,000, balancing held | the leader | 93,000 and 98,000 | 489 and 155 | 721 and 257 |
| | followers too | all | 3.8 | 51 |
| 150,000 | the leader | 120,000 | 1,516 | 2,392 |
| | followers too | all | 20 | 795 |

The last run had a backlog for six seconds, and its slowest requests then took 11 to 13 ms. The figure belongs to a machine, so it starts from nothing whenever the edge moves to another.

### A window that does not empty in a burst

On 300 nodes with a round trip of 2.3 ms, the median through proxies was 9 ms, where two round trips would do. We put a delay of 2.2 ms into a local cluster to see what waits: three nodes, one depot,
25,000 operations a second from six pipelined clients, data in memory, runs of 3 s on a shared Xeon. Two round trips come to about 4.6 ms there.

| Entries and read rounds in flight | Lookups' median, ms | p99, ms | CPU, µs | Segments |
|---|---|---|---|---|
| Four, as before | 6.1, 6.1, 6.0 | 9.2, 11.1, 8.1 | 35, 37, 37 | 1.4, 1.4, 1.4 |
| Sixteen | 5.3 | 6.5 | 66 | 2.2 |
| Sixteen, and no confirmation waits for an acknowledgment | 5.2 | 6.4 | 69 | 2.4 |
| **Four, and up to sixteen if they are 0.6 ms apart** | 5.7, 5.7 | 6.9, 7.8 | 44, 50 | 1.6, 1.6 |

Four left in a burst, and what came next waited for the first answer. We took the last row, which is a real trade: about 0.4 ms of the median and 2 ms of the tail, for a quarter more CPU on such a network.
Through proxies, at 15,000 a second, the median was 6.9 ms, and 6.3 with `--gather 0s` and sixteen in flight. So a proxy adds over a millisecond, half of it by gathering.

## On a quiet machine

A 32-core EPYC with one real disk, `tools/measure/load`, three alternating runs of 3 to 5 s each, built without link-time optimization. No run had an error or a wrong answer.

**The first three mechanisms alone** (`d6ffca3` against `5ff9c7b`), before edges were gathered and while busy followers were still spared:

| | Before | After |
|---|---|---|
| 90 nodes on 20 cores, 50,000/s: segments | 6.6, 6.7, 6.8 | 5.4, 5.3, 5.4 |
| wake-ups | 5.3, 5.5, 5.6 | 3.6, 3.6, 3.4 |
| p99, ms | 18, 18, 15 | 13, 14, 16 |
| 3 nodes on 8 cores, 9,000 scanners, 200,000/s: median; p99 | 4.9, 4.5, 4.5; 7.8, 7.6, 6.9 | 4.8, 5.0, 4.8; 7.2, 8.2, 7.7 |
| Pipelined, 700,000/s: median; p99 | 5.1, 4.4, 4.5; 12, 9.9, 11 | 5.1, 5.2, 4.9; 11, **41**, 10 |
| 6 nodes, 100,000/s, the longest stall after a kill, ms | 33, 43, 23 | **187**, 33, 30 |
| after a freeze | 236, 235, 233 | **304**, 229, **301** |

We took the figures in bold for bursts that met a single thread, which is why a burst now lends the sockets at once. We did not prove it, and did not time failovers on that machine again.
On a shared one, at 50,000 a second and before that change, three freezes stalled for 228 to 230 ms against 225 to 240 with the older code, and three kills for 11 to 20 ms against 15 to 132.

**Everything here** (`1f2522b`). That commit also has the clients' window, probing, probation and the gathering of edges, so the differences are not ours alone. The runs were of 4 s on three nodes, and of 10 and 15 s on 90.

| | `d6ffca3` | `1f2522b` | Target |
|---|---|---|---|
| 90 nodes, 50,000/s: segments | about 6.7, above | 4.9, 4.9, 4.9 | 4: **missed** |
| 150,000/s, all served at 2.8 to 2.9 segments: p99 after 10 s, ms | | 15, 119, 72 | 10: **missed** |
| 3 nodes, 9,000 scanners, 200,000/s: median; p99 | 5.1, 4.7, 4.7; 9.0, 7.1, 7.7 | 5.2, 5.3, 5.2; 9.5, 10.8, 10.7 | no slower: **missed** |
| Pipelined, 700,000/s: median; p99 | 4.7, 4.3, 4.0; 11, 9.1, 6.8 | 5.8, 5.7, 5.7; 29, 24, 46 | no slower: **missed** |
| TLS, 9,000 scanners, 100,000/s: p99 | 53, 25, 14, and 23, 9.4, 11 at `5ff9c7b` | 51, 200, 153 | 10: **missed** |

We did not find which change slowed the three nodes. The wider window is a suspect, and so are the clients' window and the gathering of edges. Ceasing to spare busy followers did not visibly win back the 0.4 ms.
The 90 nodes took 3.3 wake-ups an operation at 50,000 a second, nearly as many as before edges could be gathered. So we think that they were not gathered in such short runs, but we did not count the leaders.

**TLS.** With 4,500 scanners at 50,000 a second on five cores, an operation cost 40 µs against 30, and the p99 was 6.6 ms. No function of TLS was above about 1% of the profile, and handshakes were 0.5% once the connections were made.
The runs with a long tail above are those with the most forwards (1.01, 1.04 and 1.07 hops), which fits the guess in [tls.md](tls.md) that the tail is scanners shaking hands with a new leader. We changed nothing for it.

## What had slowed three nodes

We then switched one change off at a time, and looked at the slowest request of each tenth of a second. The long tails were nearly all in the **first moments of a load**, while one leader has every edge and the
balancer has yet to spread them. In a run of four seconds that is enough to set the p99. Both causes that we found were in the new rule for follower reads.

These runs are from a shared Xeon, with three nodes on five cores, the generator on three, and data in memory. Other work reached those cores at times. Series in which that starved the generator are left out, unless a cell says so.

**A pipelined client was asked too late.** It used to go to followers at once, and now waited for a reading that takes a quarter of a second. Twelve such clients, 330,000 a second, p99 in ms:

| | Runs of 1.5 s | Runs of 4 s |
|---|---|---|
| Before this work | 12, 5.1, 13 | 8.6, 4.5 |
| Only when the leader asks | 61, 24, 38 | 20, 29 |
| Also unasked, by the old rule of eight open requests | 8.8, 7.7, 12 | |
| Also unasked, from 128 open requests | 7.7, 9.8, 10 | |
| **Also unasked, from half of the window, unless that has just been cut** | 18, 16, 29, against 8.0, 33, 11 before this work (a noisier series) | 10, 7.1 |

A third round of the longer runs starved the generator with all three builds. We chose the last rule although a fixed number may act sooner, because a steady load fills only a quarter of the window, whatever the
round trip. A fixed number would send a busy proxy's reads to followers for good.

**Scanners were asked too soon.** One saturated reading sent a third of them to dial a follower, and with TLS the handshakes kept the machines saturated. The first rise now waits for a second, by when the balancer has usually acted.

| TLS, p99 in ms over 3 s | Before this work | Asked at once | Never asked | Asked after a second |
|---|---|---|---|---|
| 4,500 scanners, 50,000/s | 950, 1,597 | 1,409, 942 | 120, 132 | 195, 745 |
| 4,000 scanners, 40,000/s | 1,040, 860, 461 | 117, 453, 42 | | 89, 218, 159 |
| 9,000 scanners, 80,000/s, nodes on eight cores | | 53, 18, 46 | | 53, 25, 25 |

So this helps only where the handshakes fill the cores, and **it does not cure the tail with TLS**. In the last row every run had requests of 76 to 134 ms in its first 0.2 s, and none above 13 ms after its first second. We take that for
scanners that dial a leader to which their edge has moved since they connected, but did not prove it. The wait also has a price where the load cannot be spread: one depot at 100,000 a second had a p99 of 23 ms against 13, in single runs of 6 s.

**Wrong guesses.** We saw no effect, beyond the noise, of the wide window, of confirmations that wait for an acknowledgment, of the clients' window or of lending the sockets late. With a real disk, eight cores and 550,000 a second pipelined, the medians
were 4.0, 3.6 and 3.7 ms before this work, 3.8, 3.9 and 4.0 now, and 3.6, 4.1 and 4.5 without the wide window. The p99 was 27, 11 and 8.7 before, 41, 14 and 18 now, and 12, 14 and 12 without it. So **a small loss may remain**, and the wide window is not cleared of it.

## How it is tested

`machine/races/thrifty.rs` counts simulated milliseconds when the follower that is asked freezes, when its disk hangs, and when the older log campaigns first. `sim/tests/sim/packets.rs` counts envelopes, and `sim/tests/sim/offload.rs`
who serves the reads. A unit test in `server/src/clients/` passes the rooms back and forth under traffic. Each was seen to fail with its mechanism broken. The planted bug `SpareFollowerConfirms` counts the follower that was not asked, and
`rule7-spare-follower-is-not-counted` catches it.

## Not done

- The log still has a thread of its own, which costs a follower two more wake-ups for each append. Syncing on the machine's thread would let a hung disk stop its heartbeats and reads.
- A read of an old key through another machine still costs four messages and three wake-ups beyond that machine.
