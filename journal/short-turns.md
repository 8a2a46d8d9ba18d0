# Short turns, no naps, and as few threads as will do

## The problem

At `53923e61` a scanner's median was a sum of naps: two on an I/O thread, and three or more on the machines' threads. The pipelined tail followed the longest turn, which reached 40 ms.
The targets, for three nodes on 8 cores, were medians of 2 and 3.3 ms for 100,000 scanner requests a second, and a p99 of 10 ms at 900,000 pipelined and at 170,000 with TLS.
**The medians are met. The two rates are missed by far.**

## What was built

- **Requests gather only in their sockets** (`net/clients/room_set.rs`). The driver, the I/O threads and the proxy wait in the same way, and a reply, a peer or the disk wakes them at once. The interval is 0.5 to 2 ms, or about 24 requests.
- **A busy leader's read rounds do not wait for a follower's sync.** Below 10,000 requests a second they still share a packet with the acknowledgment.
- **I/O threads follow the load:** none, one, two or four, by the time that they work. There used to be none or four.
- **A turn is bounded by its work.** It takes 256 requests, or a quarter of a long queue up to 2,048. A replica applies 48 KiB, or an eighth of its waiting entries. The protocol has no clock, so these are amounts and not times.
- **A machine that waits for a core longer than it runs** leaves 0.6 ms between its turns while its sockets are lent (`runtime/ration.rs`).
- `tools/measure/load --stages` times each stage of a request, and counts long turns and slow syncs. `tools/measure/floors` measures a bare exchange and a sync.

## The first sitting

A quiet 32-core EPYC, at `a270fc9e` with switches that were read while the nodes ran. That build always took 256 requests a turn, built 512 KiB of answers a poll, and never rested.
**Each row is one run of 4 s,** with the debug log on. The rows of a table ran in order on one cluster, each from new clients, after a million records. No answer was wrong. Times are in ms.

| 9,000 scanners, 100,000/s | Lookups' median | Inserts' median | p99 | CPU, µs |
|---|---|---|---|---|
| `53923e61` | 3.3 | 5.0 | 15 | 41 |
| **As built,** twice | 1.8, 1.8 | 2.6, 2.5 | 34, 5.0 | 50, 48 |
| Rounds wait for the sync | 1.8 | 2.4 | 23 | 46 |
| A nap of 0.6 ms | 2.9 | 3.7 | 6.5 | 32 |
| An interval of 0.25 ms | 1.3 | 2.1 | 4.4 | 54 |
| Always four I/O threads | 1.6 | 2.5 | 5.5 | 57 |
| The machine's thread spins for 0.2 ms before it sleeps | 1.4 | 2.1 | 5.3 | 56 |

The generator was itself 6 to 11 ms late in the runs with 34 and 23. The nap was worth 1.1 ms, and its removal costs half as much CPU again, which is why it returns when cores are short.
Fewer I/O threads save a sixth. Not waiting for the sync shows nothing here, but on 90 nodes (below) it and the shorter interval took a millisecond off the lookups.
Spinning and a shorter interval each gain 0.4 ms for a sixth more CPU, and were left out.

| Pipelined, thousands served | 800,000 offered | 1,800,000 offered |
|---|---|---|
| `53923e61` | 705, 799 | 887 |
| As built: the first two runs, and the last | 693, 731, 534 | 604 |
| The machine's thread on a core that its own process avoids | 785 | |
| On a core that all three nodes avoid | 683 | 648 |
| Batch scheduling for I/O threads, and a low priority for the store | 679 | |
| A nap of 0.2 ms; spinning | 563; 579 | |
| Four I/O threads; one; an interval of 1 ms | 527; 579; 488 | |
| **Turns of 2,048 requests, 2 MiB of answers and no bound on applying** | 761 | 696 |
| Data in memory, on a new cluster, with 900,000 offered | 772, 889; pinned, 878 | 678; with 768 a turn, 762 |

The same settings fell from 731 to 534 as the cluster aged and its cache filled, so **only neighbouring runs can be compared,** and that was a mistake in the method. These conclusions stand:

- **The protocol threads are the limit,** at 3.4 to 5.5 µs an operation. They ran 94 to 100% of the time, and waited for a core for 0 to 3%. So there was nothing for pinning or priorities to win, and **we did not build pinning.**
  It did help with the sockets on that thread at 500,000 a second: a median of 4.9 and a p99 of 33, against 22 and 274. But with I/O threads and no pinning, those were 4.3 and 31, for 12 µs against 8.7.
- **Short turns cost an overloaded machine 12 to 15% of its peak,** and more beside its neighbours in the first column. We had assumed that a turn's fixed cost was negligible. Turns now grow with the queue.
- **The bounds did not end long polls.** In overload there were still hundreds a second above 3 ms, and some of 40. By reading, one cause was that a confirmed round had all its leaves prefetched, even for the reads that then had to wait, and those were later served with no prefetch. That is mended.
  In a profile on another machine, `Heat::map` also took about 2.4 ms in one poll of every quarter of a second, which is enough to set a p99 near the limit. That is not mended.

| Other loads | Result |
|---|---|
| 170,000/s from 9,000 TLS scanners | All served at 42 µs, on all the cores. Medians 18 and 14; p99 532 and 169. Priorities did not help, and an interval of 0.9 ms gave 11 and 148. Handshakes still took a third to a half of a core |
| 100,000/s with TLS, and all reconnect once; then with handshakes at a low priority | None failed. Stalls of 1,774 and 1,833, and 1.9 s with requests above 100 ms. Dials were not counted |
| 500,000/s with TLS through 8 proxies on 10 cores | 367,000 and 357,000 served. The proxies' cores were full, at 27 µs a request, so they needed 14 |
| 18 cores: 2,500,000 offered; 850,000 on one depot | 787,000 served; 456,000 served |
| 90 nodes on 20 cores, 150,000/s from 2,700 scanners | Medians 1.9 and 3.0 at 71 to 79 µs. With the old interval and rounds, 2.8 and 3.0 at 72 |
| 300 nodes on 22 cores, 500,000/s pipelined | Medians 5.1 and 7.6, 6.3 and 8.7, 1.9 and 5.3, at 29, 30 and 37 µs. With the old settings, 6.6 and 9.3 at 29 |

**The stalls of a second or two are backlogs, not pauses.** In the pipelined runs above with a p99 of seconds, no turn took over 102 ms and no sync over 103, and requests waited under 180 ms in a node's queue.
The rest of the wait was in the clients, because the protocol threads served less than was offered. We infer the same of the older runs at 700,000, which was about their limit.

## The second sitting

`7de6073a`, which has the growing turns and the pause when cores are short, in turn with `53923e61`. Each run had a fresh cluster, its own build's generator, a million records and 6 s of load. No answer was wrong.
**The host withheld 36 to 100 s of processor time in the rounds marked \***, and about one in the others. The differences are those of all the changes between the two builds. The 0.6 ms between turns was not measured by itself.

| Load | Figure | `53923e61` | `7de6073a` |
|---|---|---|---|
| 1,800,000/s pipelined | thousands served | 608\*, 664\*, 944 | 454\*, 966, 872 |
| 600,000/s pipelined | lookups' median | 6.8\*, 9.1\*, 3.8 | 4.6\*, 2.6, 2.5 |
| | p99 | 1,139\*, 1,229\*, 20 | 71\*, 117, 114 |
| 170,000/s with TLS | failed | 278,247\*, 4,313\*, 18,539 | 106\*, 0, 0 |
| | p99 | 5,014\*, 2,720\*, 5,014 | 3,736\*, 1,860, 938 |
| 100,000/s from scanners | medians; p99 | | 1.9 and 2.9; 12\* |
| 900,000/s pipelined | thousands served | | 483\* |
| 6 nodes on 12 cores, 700,000/s, the busiest killed | failed; longest stall | | none; 517 |
| 500,000/s with TLS, 8 proxies on 13 cores | thousands served; proxies' µs | | 329; 33 |

So the peak is level with the old build's again, and no higher. **In the undisturbed rounds the p99 at 600,000 is worse than it was,** with stalls of 452 and 696 ms against 56. We did not keep the timelines, and do not know whether those fell in the first second, while edges are placed.
The old build's runs at 600,000 had a p99 above a second only while the host withheld time, which is a second cause of such stalls.
More cores did not help the proxies, so the 14 reckoned above is too few. They have no rest when cores are short, and used to nap while they served their own sockets. Try that first.

## Idle nodes: a failure

An idle node wakes 40 times a second, and three in four of those follow a heartbeat or gossip. [This patch](patches/idle-polls.patch), for `c118a7c9`, skips the poll after them.
With 150 nodes on a busy machine, a node used 7.9 and 7.5 ms a second without it, and 8.6 and 7.8 with it. The profile is flat, and each wake-up costs 0.2 ms, we think because all its memory is cold.
So only fewer heartbeats would help, and those set how soon a failure is noticed. The target of 3 cores for 1,000 idle nodes is **missed.**

## Replaced tests

- The pacer's test names the new intervals, since `Tempo` is gone.
- `nothing_is_lost_while_the_rooms_go_back_and_forth` also moves the rooms between one thread and two.
- A seed with small entries now also applies only that much in a poll.
