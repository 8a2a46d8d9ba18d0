# A generator that checks every answer and stores no record

**The problem.** Ten minutes at a million operations a second write 180 million records, and a scan must be shown to
have skipped none, whichever client wrote it. Neither the records nor a sorted set of their keys may be kept.

**What we do.** Each depot's time line is cut into even slots, and a slot decides its key. Clock skew moves the moment
at which a slot is due, not the key. So keys arrive out of order, and yet the rows that a scan must return are those of
the next slots. One shared bit for each slot says "acknowledged", and a scan copies a few words of them when it is sent.
Keys carry a checksum and values follow from their keys, so the rows of other runs verify too. The obvious layout, a
sequence for each client, was rejected on paper: one scan of depot 1 would have to merge 1,500 sequences.

The tests plant twelve kinds of wrong answer, and each is seen. It cannot see which of two overwrites should have won,
or a scan that skips a late or wrongly dated key other than its first. Torture's history check sees both.

**Cost**, against `examples/echo.rs` with 4 server threads, on loopback. The 32-core development machine had a load
average of 11 to 13, and each figure is from one run. These leave out routing and the checking of reads.

| Load | Sending | Generator's CPU an operation | Echo server's |
|---|---|---|---|
| 300,000 a second, 9,000 connections | when due, to within 50 µs | 16.0 µs | 10.6 µs |
| | in batches, at most every 100 µs | 15.5 µs, 13 of them in the kernel | 10.4 µs |
| 1,000,000 a second, 64 connections | when due, to within 50 µs | 6.0 µs | 4.2 µs |
| | in batches, at most every 250 µs | 3.9 µs | 2.6 µs |

Batches stay. The wait counts as latency (the median rose by 0.07 and 0.09 ms), and is reported as the generator's lag.
We had guessed 7 µs without pipelining. A million such operations a second will take about 16 cores, and that has not
been run. The starting design's echo cost 4.5 µs; with 9,000 connections at this rate ours costs over twice that.

**What went wrong.** With 9,000 clients, random keys and an overloaded cluster, the generator ran out of files and fell
11 s behind. It had no idle connection to close, and searched all 20,000 for one at every dial. It now pauses between such
searches, and has a thread for each 1,500 clients. If more connections are busy than a process may open, dials still fail:
use `--shard`.

**Shards by depot.** Each shard first took a part of every depot, so 40 shards of 225 clients each worked for all 200 depots, and a proxy beside one saw no depot's traffic whole.
With `--by-depot` all scanners are lined up by depot, and a shard takes one stretch of that line. The loads of 40 shards are then within 2% of the mean. Each client also sends two
lookups before the clock starts, since the first only teaches it the route, and the second makes it dial the leader.
