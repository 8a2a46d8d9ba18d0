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
short (`clients/gate.rs`). A client retries a tenth of what is refused for overload, not all. After that, 2,000,000 offered gave 536,000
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

## Not settled

**Rarer checkpoints.** With one every 64 MB of log in place of 16, a replica wrote 591 and 657 MB for about 240 MB of records, against 729 and 824 MB
(12 connections, 250,000 a second, 25 s, alternated). But that box was too busy to show what the longer bursts do to p99, so it is not in.

**Leaves hold more memory than they use.** In those runs a node took about 800 MB for 250 MB of records. We suspect the room that the last part of
each split is given, which is wasted when that part is not the edge.

## Where it stands

Unpipelined, three quarters of the CPU is in the I/O threads, and nearly all of that is the kernel's TCP. We did not try `io_uring`: the time
is inside TCP, and entering the kernel was under 1% of the profile.

Pipelined, the three machine threads are the limit, at about 4 µs an operation between them: copying rows, searching leaves, and walking the
directory, all of it waiting for memory. The other five cores are partly idle. The next design to try is to serve reads of leaves that
have stopped changing on the I/O threads.
