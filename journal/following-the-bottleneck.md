# Following the bottleneck

Unless it says otherwise: the standard workload, 3 nodes on 8 cores, an empty cluster, runs of 6 to 10 seconds, on a 32-core
AMD EPYC virtual machine that ran nothing else. These are single runs, made to find the next step. The repeated ones are in
[results.md](results.md).

## 0. The floor is higher than we were told

The starting design has a bare echo at 4.5 µs. With 9,000 connections ours cost 19 µs at 100,000 requests a second and
15.7 µs at 250,000, and eight cores of it were saturated at 500,000. So 500,000 unpipelined operations a second cannot be had on this
machine by any store. The ratio to the echo is the figure to watch.

## 1. The baseline collapses

| Offered | Served | CPU an operation | |
|---|---|---|---|
| 200,000, 9,000 clients | 200,000 | 29 to 30 µs | p99 240 to 400 ms |
| 400,000 | 244,000 to 277,000 | 26 to 29 µs | |
| 500,000, 64 connections | 497,000 | 11 to 12 µs | 5,000 to 12,000 errors |
| 1,000,000, 64 connections | 240,000 and 409,000 | 14 and 23 µs | 1.9 and 2.2 hops, leaders lost |

The last line is a feedback loop. A slow answer makes a client ask a second machine. That one searches, which costs several
times as much, and searches were admitted up to 65,536 with no regard for load. The profile was mostly timers in B-trees.

Three brakes. A machine holds at most 4,096 searches. The I/O threads refuse requests once a queue has stood for 150 ms, and then keep it
short (`clients/gate.rs`, since replaced by [back pressure](back-pressure.md)). A client retries a tenth of what is refused for overload, not all. After that, 2,000,000 offered gave 536,000
served and 1,000,000 gave 580,000, with 1.1 hops and no election.

## 2. The machine's thread waits for memory

`Records::search` was the top symbol, and the table of sessions was not far behind. We gave each leaf an array of 4-byte hints, compared
fences without calling `memcmp`, made the sessions a hash table, and kept their numbers as bits. These went in together with step 1, so we
cannot say what each gained.

## 3. 27,000 connections

Each scanner dialed all three leaders, for the one read in ten that asks for an old key. The generator cannot hold that many files, so it kept
closing and dialing. At 300 machines it would be millions. Now a client keeps two connections, dials a third only for a machine that it
uses a lot, and lets the rest be forwarded (`client/demand.rs`). It costs 0.01 to 0.04 hops.

## 4. Waking up

At 100,000 a second an operation cost 49 to 53 µs, nearly twice what it cost at 200,000: each thread just managed to fall asleep between
requests. Busy threads now take turns on a beat of up to 400 µs (`pacer.rs`). That gave 37 to 45 µs, and pipelined load of 400,000 to 500,000 went from
13.7 to 10.3 µs. The generator got a beat at the same time, which is part of the first gain, and the echo is measured with it too.

**The price** is about a millisecond on the median under load. A client that waits for each batch of answers loses throughput to that, so
there is no beat for few connections below 40,000 requests a second.

## 5. Page faults

Touching a gigabyte for the first time took 3.8 s on this machine, and 0.15 s the second time. That is 7 ms for a huge page, on whichever
thread gets there first. A thread now touches the allocator's next chunks ahead of time (`cli/src/memory.rs`). The machine's thread then took
under 300 faults in a run. **We did not see p99 improve**, as other stalls were larger, and it costs memory.

## 6. The first two seconds

A new cluster has every key in one group, and one node cannot serve what three can. At 250,000 a second the queue grew for two seconds
and took one more to drain, which makes the p99 of the first window and of any short run. Moving edges sooner while others are idle shortened
that a little. More I/O threads did more, since the one busy node can then use the idle nodes' cores. Six runs each, alternated, three
of them with the prefetching of the next section:

| I/O threads | p99 of the whole run, ms | CPU an operation |
|---|---|---|
| 2 | 473, 545, 614, 618, 631, 717 | 23.6 to 24.4 µs |
| **4** | 56, 102, 161, 198, 206, 330 | 25.3 to 26.0 µs |

We took four, for 6% more CPU. With one, 250,000 offered gave 175,000 served. The start is still the worst part of every run.

## What failed

- **Prefetching a batch's leaves**, in three passes before serving it (`0d03d14`, removed in `6aa8e6d`). We expected a quarter. With 1,400,000
  offered, 720,000, 797,000 and 821,000 were served without it, and 758,000, 753,000 and 769,000 with it. Unpipelined, 24.2 to 24.4 µs became
  23.6 to 24.4. We do not know why it gained nothing.
- **Reno in place of BBR.** BBR was in the profile. Changing it moved nothing beyond the noise.
- **Data on a memory file system**, to see whether the disk caused the early stalls. They stayed.

## 7. Prefetching, the second time

Steps 7 to 11 were measured on a 32-core Xeon whose cores are hyperthreads that others were using, unless they name the EPYC. The same loop ran at full or half speed from
one second to the next, so only large differences count. The load is 12 pipelined clients.

The three machine threads spent 3.9 µs on an operation between them, and their profile was flat. A small test showed why: one fetch from memory took 150 to 180 ns,
but each of many side by side took 10 to 13. A lookup was a chain of six.

So the failed idea above was right, and we think that we had built it badly. It searched the standard B-tree twice, waiting each time, and then fetched 32 lines of each
leaf's index to use two. This time the data was laid out for it (`85cfd69`):

- A group's leaves, its extents, the copies and the client's routes are all one kind of map, bisected on 16-byte numbers (`tree/src/key_map.rs`).
- A leaf's hint lies beside its offset, and 32 searches take each step together (`tree/src/prefetch.rs`). Each touches about six lines.
- A scan of a leaf that has gone quiet is not copied by the machine. The leaf is lent to the I/O thread, which was going to read those bytes anyway.

With 800,000 offered, 759,000 had been served with 365,000 refusals. Now all were, and the three threads had a little time left. We had expected their cost to halve,
and it fell by about a tenth: the work that was left was spread evenly over everything else.

## 8. Checkpoints

They made the whole of the tail. See [checkpoints.md](checkpoints.md).

## 9. The first two seconds, again

The first few dozen leaves are already a sample of where keys land. So a group that holds every key, and is flooded, deals them out in even runs at once
(`replica/balance/deal.rs`). Pipelined at 600,000, the start's queue went from about 1.3 s long to between 0.15 and 0.5 s.

It did less for 9,000 clients, most of which must then dial another machine at the same moment. On the EPYC at 200,000 to 300,000 their queue still reached half a second.
A cluster that has data does not start in this way, and neither does one whose load rises over a few seconds.

## 10. Small things

Each was 1 to 5% of a thread's profile (`ffa81e7`). Together they let 900,000 be served in full, at 2.9 µs on the machine threads.

- An edge dragged the next depot's first few records along for ever. We think that they spoilt its common prefix, so that the hints told nothing apart: inserts were visiting records.
  A stranger is now cut off, however small.
- The prefetch remembers where it found each leaf, so that it is looked up once.
- Encoding a reply cloned its bytes, which made the library allocate a counter for each.
- Sessions, keys and answers are fetched a few requests ahead.

## 11. The beats

On the EPYC, single runs of 6 s. "Tenths" is the median of the slowest request in each tenth of a second, after the first second.

| 900,000, pipelined | Median | Tenths | CPU, µs |
|---|---|---|---|
| Both beats 400 µs, two entries in flight | 6.6 | 12 | 6.3 |
| Four entries and rounds in flight | 5.5 | 11 | 6.4 |
| The machine's beat 150 µs | 4.2 | 9 | 6.4 |
| The sockets' beat 800 µs | 5.7 | 11 | 5.5 |
| Two I/O threads | 6.5 | 15 | 5.8 |

| 250,000, 9,000 clients | Median | Tenths | CPU, µs |
|---|---|---|---|
| As before | 5.3 | 10 | 24.5 |
| Four in flight | 4.9 | 11 | 25.9 |
| The machine's beat 800 µs | 5.6 | 10 | 23.2 |
| The sockets' beat 200 µs; 800 µs | 5.0; 5.1 | 10; 9 | 24.1; 22.9 |

The two kinds of thread want opposite things, so each now has its own beat. We took four in flight, which costs the crowd about 5% more CPU.

## 12. `io_uring`, priorities and cores of their own

On the EPYC, in turn, three runs of 5 s each after a preload of 500,000. The host withheld some time in most of them, and much in the first of the second table.

**`io_uring`** was tried on an echo first, with registered sockets, provided buffers and receives that stay armed (`e10a089`, removed in the next commit that touched it). At 250,000 a second from
9,000 clients it cost 12.6, 12.4 and 11.8 µs, and `epoll` cost 12.6, 13.6 and 12.0. That would not pay for a second way to serve sockets, so we stopped there. Both took turns on a beat,
which makes them a lower floor than our usual echo's 16 µs.

| p99 in ms | 250,000, 9,000 clients | CPU, µs | 850,000, pipelined | CPU, µs |
|---|---|---|---|---|
| As it was | 10.8, 28, 9.6 | 25.0 to 26.4 | 44, 12.3, 8.8 | 6.8 to 7.1 |
| I/O threads and the store at a lower priority | 24, 35, 10.9 | 26.0 to 28.0 | 8.6, 12.4, 7.4 | 6.9 to 7.1 |
| And short time slices for the machine and the log | 13, 46, 10.8 | 26.8 to 27.7 | 10.6, 12.3, 11.3 | 7.0 to 7.1 |
| Two I/O threads | 582, 20, 257 | 23.7 to 25.1 | | |
| Two I/O threads, and both of those | 10.0, 16, 8.4 | 24.3 to 25.2 | 12.8, 10.5, 8.6 | 6.7 to 6.8 |

| p99 in ms | 270,000, 9,000 clients | CPU, µs | 950,000, pipelined | CPU, µs |
|---|---|---|---|---|
| As it was | 40, 13.7, 14.0 | 24.3 to 24.9 | 91, 15.5, 16.4 | 6.4 to 6.5 |
| Every thread held to one core | 848, 918, 750 | 23.5 to 23.7 | 12.4, 21, 15.6 | 6.0 to 6.2 |
| Each machine's thread alone on a core | 473, 426, 647 | 22.9 to 23.0 | 9.5, 10.7, 12.9 | 6.6 to 6.7 |
| Longer beats (1,000 and 700 µs; 1,000 and 400) | 19, 12.4, 12.5 | 23.6 to 23.9 | 14.9, 13.1, 17.9 | 6.0 to 6.1 |
| One unit of code generation, and no unwinding | 26, 24, 13.6 | 23.8 to 24.1 | 12.5, 11.5, 14.1 | 6.3 to 6.4 |

A core for the machine's thread helps pipelined clients and ruins things for a crowd, whose sockets need that core. We kept two small things: a crowd's beats are now 850 and 600 µs, between the
two settings that were measured, and a release is built as one unit of code generation.

## 13. Retries that made an overload slow

Offered twice its peak, the cluster refused the excess at once, and yet what it served was late. A client tried a tenth of its refused requests again, after pauses of up to 200 ms. By arithmetic, at such rates those
would fill its whole window, so that new requests waited unsent. We also take that tenth to be why a run with one stall of a third of a second had thousands of failures. We measured neither directly.

Now a client tries every refused request again for the first second of an overload, and none after that (`client/backoff.rs`). With 2,200,000 offered for 5 s from 20 clients:

| | Served | The slowest served request in a tenth of a second |
|---|---|---|
| Before, one run | 1,005,000 | 300 to 390 ms throughout |
| After, three runs | 1,127,000, 1,218,000, 1,218,000 | up to 780 ms in the first two seconds, then 53 to 132 ms |

Three cold starts of 2 s at 500,000 failed no request. Before, two in four had.

## Where it stands

Unpipelined, 70% of the CPU is in the I/O threads, and three quarters of that is the kernel's TCP, which on loopback also delivers each reply to the client.

Pipelined, eight cores are full at about 1.2 million a second. Half goes to the three machine threads, and nothing in their profile is above 4%.
