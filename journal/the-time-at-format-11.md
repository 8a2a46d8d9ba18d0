# Where the time goes at `492ea83e`

## The question

At `d796e2ab`, [300 nodes spent 102 µs on an operation](the-time-at-format-10.md), and the p99 was 248 ms. One computer has neither their data nor their round trips, so it cannot say how much of that the later changes have removed. Three questions need separate machines:

1. On the same hosts and the same 4 billion records, what do an operation, the median and the p99 cost now, beside `d796e2ab`?
2. Does turning the parcel index on still get requests refused?
3. Does the cut of a zone still stall requests for 5 s?

The smallest cluster that answers them is that of the earlier runs: 75 hosts of four cores for the nodes, and 18 for the generators and proxies.

## The runs

*Old* is `d796e2ab` and *new* is `492ea83e`, both with the release profile, TLS and default settings. One generator served both. The old program loaded the records, in 473 s, of which the last tenth of the hosts took 124.
The nodes and proxies were then killed and started with the other program before each run, five times, in format 10. The last three runs came after `upgrade finalize`. No request failed in any run, and no answer was wrong.

The hosts were quieter than [before](the-time-at-format-10.md): a round trip took 1.6 to 1.9 ms with a p99 of 5.5 to 10, a sync 0.15 ms, and 1 to 3% of the time was stolen. So only the ratios carry over.
Each run offered 500,000 operations a second from 9,000 scanners with eight in flight, and all hosts finished within the same second.

| Run, in order | Seconds | µs an operation | Request: median; p99; slowest, ms | A read within a node: median; p99, ms | Computing; sending; disk; other; stolen; idle, % | Device writes a second; MB/s written; MB/s read |
|---|---|---|---|---|---|---|
| Old, just after the load | 70 | 112 | 10.4; 56; 779 | 2.8; 16 | 11; 4; 6; 19; 3; 56 | 184,000; 643; 1,071 |
| New | 60 | 97 | 9.8; 38; 425 | 2.1; 12 | 10; 4; 4; 17; 2; 63 | 97,000; 611; 397 |
| Old | 60 | 115 | 9.5; 36; 679 | 2.7; 13 | 12; 4; 6; 18; 2; 58 | 187,000; 645; 1,353 |
| New | 60 | 96 | 9.2; 26; 368 | 2.3; 9.1 | 10; 4; 4; 17; 2; 63 | 100,000; 392; 326 |
| Old | 60 | 112 | 9.5; 46; 670 | 2.8; 17 | 11; 4; 5; 18; 1; 59 | 171,000; 589; 1,367 |
| New | 60 | 93 | 9.2; 28; 340 | 2.2; 8.8 | 10; 4; 3; 17; 1; 65 | 95,000; 337; 249 |
| New in format 11, and profiled for 10 s | 50 | 98 | 9.5; 26; 175 | 2.3; 11 | 11; 4; 3; 17; 1; 64 | 92,000; 425; 296 |
| A zone of 25 hosts is cut off from 13 to 35 s | 60 | 108 | 10.4; 81; **1,966** | 2.9; 33 | 12; 4; 3; 17; 1; 62 | 85,000; 326; 764 |
| The index is turned on at 19 s | 120 | 202 | 16; 76; **1,093** | 5.7; 44 | 22; 7; 8; 21; 2; 40 | 281,000; 1,654; 600 |

| New against old, by the medians of three runs | Reached | Asked |
|---|---|---|
| Processor time for an operation | 0.86 | 0.49 |
| The median request | 0.97 | 0.83 |
| The p99 | 0.60 | 0.30 |

**All three targets are missed.** The limits are 5 µs, 3.4 ms, which is two round trips and a sync, and about 7 ms, which is a round trip's p99.

- **Most of the gain in the p99 is in the first 10 s.** There it was 113 to 121 ms with the old program, and 27 to 43 with the new one. Later spans had 25 to 69 against 24 to 40.
- **The cut** failed no request, and all 8.9 million writes of that run were read back. Its slowest request took 2.0 s, where it had taken 5.1 on noisier hosts. The aim is one second.
- **The build of the index** failed no request, where 347,160 had failed. It took the median from 10 ms to 14 to 19, and each 10 s had a p99 of 64 to 116 against 33 to 36. So it more than doubles the p99. It had done a quarter of the records after two minutes, and we did not wait for its end. Ten nodes were put on probation meanwhile, most for waiting for a core.
- With no fault, the new program had 21 to 42 handoffs and 0 to 4 probations in a minute, and the old one 31 to 71 and 0 to 2, or 393 handoffs just after the load. These hosts did not show the many probations of the earlier run with either program.

We ran no control with one request in flight, no echo, and no loss of power. The runs took 148 core-hours.

## What stands in the way

**The machines' own threads.** They took 31 to 33 cores, and 33 to 34 with the old program. What was saved came from the log, the watermark and the readers. Most of those cores belong to [lightly loaded nodes](light-nodes.md): on one such host, each node's thread took 7 to 11% of a core.
A profile of one host was flat. A third was in the kernel, mostly sleeping and waking, and no function of ours had over 1.6%. A light node is woken for each request and each answer to a round, and finds its caches cold. Fewer wake-ups would take leases, which would make answers depend on clocks, or old reads that are gathered on fewer leaders.

**The way to the node and back.** A read's median is about 9 ms at the scanner, 6.1 at the proxy and 2.2 in the node, and a crossing takes 1.6. So over 2 ms pass between the proxy's thread and the node's, and about 3 between the scanner and the proxy's thread. Neither changed.
The proxies took 14 cores, or 29 µs an operation, and their threads waited for a core for 60% as long as they ran.

These are single runs of 6 s on one busy computer, with one proxy, six nodes, TLS and 28,000 operations a second from 500 scanners:

| The proxy | A lookup's median, ms | Its processor time, µs | The nodes' | Requests in a write |
|---|---|---|---|---|
| Default | 3.5 | 20.6 | 96 | 7.8 |
| `--gather 0s` | 3.5 | 23.1 | 100 | 5.8 |
| No I/O threads | 3.2 | 17.7 | 91 | 7.5 |
| Both | 2.9 | 19.0 | 98 | 5.0 |

A request can wait for three timers in a proxy: the I/O thread's interval, the nap of the proxy's thread, and `--gather`. Its answer waits for the nap again. Doing without two of them won 0.6 ms, and fewer requests then shared a packet, so we changed nothing.
At this rate a proxy keeps I/O threads that it does not need, probably since one burst lends the sockets and the dearer way of working then stays above the bound for taking them back. That covers only a narrow band of rates.
