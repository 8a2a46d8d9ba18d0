# The tail of 9,000 scanners with TLS

## The problem

Three nodes on 8 cores should serve 170,000 requests a second from such scanners at a p99 of 10 ms, and 500,000 through proxies. They had a p99 of 107 to 754 ms, and proxies served at most 375,000.
Handshakes went on long after the generator had said `measuring`.

## The first sitting

A quiet 32-core EPYC, at `e06e3247` with [these switches](patches/scanner-switches.patch), built with 16 codegen units. The generator had the other 24 cores. **Each row is one run** on a new cluster with a million records.
No answer was wrong. *Sudden* is 170,000 a second for 8 to 10 s. *Stepped* is 3 s at 85,000 and 5 s at 170,000. Dials are those after `measuring`.

| Load | Change | p99, ms | CPU, µs | Hops | Dials |
|---|---|---|---|---|---|
| Sudden | None | 3,228 | 45 | 1.03 | 15,551 |
| | Late dials: a request is forwarded, and dials one time in 32 | 2,294, and 608 failed | 46 | 1.20 | 8,988 |
| | No request waits for a dial, one handshake thread at the lowest priority, two I/O threads, no reads from followers | 778 | 43 | 1.02 | 3,634 |
| Stepped | None | 171 | 48 | 1.01 | 3,122 |
| | Late dials and two I/O threads, twice | 119, 117 | 51, 50 | 1.21 | 8,891, 9,567 |
| | Those, and Reno in place of BBR | 95 | 51 | 1.20 | 10,216 |
| | Those, and replies do not wake an I/O thread | 324 | 53 | 1.22 | 10,053 |
| | Also an interval of 1 ms, and 0.6 ms between turns | 369 | 51 | 1.22 | 9,927 |
| | Late dials, no waking for replies, and 0.6 ms between turns | 324 | 50 | 1.21 | 8,959 |
| | Late dials and two shards | 2,654, and 26 failed | 55 | 1.18 | 11,210 |
| | Also 0.6 ms between turns, and no reads from followers | 162,901 failed | 62 | 1.17 | 21,563 |

The nodes' cores were at least nine tenths full in all but the last two rows, where the shards' six threads were. So no arrangement of threads could help.
We had expected late dials to win, and so put them into most rows. That was a mistake: the forwards cost more than the handshakes that they put off.

## Causes

**The nodes paid for waking the generator.** In a profile, 16% of their cores' time was under `sock_def_readable`, where a reply over loopback wakes its reader. That is 7 µs a request, which no server on a network spends.
The generator avoids this by looking for answers on a beat, but did so only from 12,000 requests a second *for each thread*. TLS gives it 24 threads, so the beat was off up to 288,000.
The floor and the runs without TLS had fewer threads, and the beat. It now depends on the rate alone. **This mends the measurement, and does not make a node faster.** The wait for the beat still counts as latency.

**Who dials after `measuring`.** We counted dials by their line of code.

| Why | Dials | Now |
|---|---|---|
| A scanner whose first machine was its leader makes its second connection for the first old key that is elsewhere | Up to 3,000 | The generator's warm-up reads old keys too |
| The [first placement](sudden-load.md) moves the edges | 600 to 1,900 ahead of the move, and others after it | Unchanged |
| A saturated leader sends reads to its followers | Up to 3,700 | Unchanged |
| Both of a scanner's machines take over 120 ms, so a probe dials a third | Thousands, in a backlog | Unchanged. A client cannot tell that from a frozen zone |
| The generator has 20,000 files, so it evicts third connections. Its routers took those for lost, and dialled again for any request | About 4,000 in the first row | They are told that it was an eviction |
| The generator ran its routers' timers while it had answers unread, so its own delay passed for silence | Found by reading | It reads them first |

The last two mends have tests, but we could not show a gain. On a busy computer, overloads made from 800 to 61,000 dials, by its load more than by the build. The run with 61,000 had the first of them.

**Through proxies, the box is the limit.** Twelve proxies had a core each, and the generator twelve. Offered 500,000 a second, a request cost the nodes 14.7 µs, the proxies 24.5 and the generator 25.5.
So those two need 25 cores, and have 24. The generator was 3.9 s late at p99, while the median was 100 ms, so a few of its threads were far behind the rest. We suspect the one on the core that takes the disk's interrupts.
Three fifths of a proxy's time are the kernel's, for one `recv` and one `send` a request. Apart from wake-ups and copying, no function has 3%.

## The second sitting

The same machine, with the mended generator on 23 cores, and sudden loads of 6 to 18 s. Each row is one run. No answer was wrong, and only the first row had failures.
**The host withheld 102 s of processor time during the three runs marked \*,** so the default settings have no undisturbed run at 170,000.

| Offered | Change | Medians of lookups; inserts, ms | p99 of each 3 s, ms | CPU, µs |
|---|---|---|---|---|
| 170,000 | None\* | 29; 35 | 71,136 failed in 9 s, then 274, 75, 65 | 41 |
| | Two I/O threads\* | 4.5; 6.5 | 235, 32, 15, 23 | 37 |
| | I/O threads at a low priority\* | 4.4; 5.6 | 2,966, 602, 19, 16 | 39 |
| | No waking for replies, and 0.6 ms between turns | 3.0; 4.3 | 104, **6.8, 7.2, 7.3** | 36 |
| | The floor | 1.0 | 1.5 | 16 |
| 140,000 | None | 2.8; 3.8 | 129, 6.1, 5.7 | 41 |
| 100,000 | None | 2.5; 3.4 | 12, 5.1, 5.2 | 46 |
| | All reconnect once, with 2.2 dials each in the whole run | 2.7; 3.6 | 28, 795, 13 | 52 |
| 300,000 | 11 proxies, a core each | 3.8; 4.4 | 26, 29, 30 | 17, and the proxies 24 |
| 500,000 | 14 proxies on the generator's 24 cores: 450,000 served | 38; 40 | 1,073, 1,688 | 11, and 22 |
| | Both may use the nodes' cores too: 491,000 served | 20; 22 | 406, 283, 238 | 8.5, and 22 |

**Both targets are missed,** and so are the medians of 2 and 3.3 ms with TLS. The default holds 10 ms at 140,000 once the first placement is over.
The fourth row holds it at 170,000. It is not the default, since it is one run with no sound control, and such a pause [cost the medians a millisecond](short-turns.md#the-first-sitting) at 100,000. Repeat that comparison first.

## Not kept

- **Forwarding a request while its leader is dialled.** A request waits for a dial for at most 10 ms, and not at all once the dial is queued. That is about one request in a thousand of a run of 20 s.
- **Prefetching each connection's state** for a batch of events. With it on one of a node's two I/O threads, that thread used 0.59 and 0.59 cores, and the other 0.57 and 0.59. Half of the generator's threads gained nothing by it either.
- **`io_uring`** was not built. Entering the kernel, finding the file and `epoll` are under a tenth of a proxy's time, and the rest would stay.
