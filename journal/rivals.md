# Comparing with PostgreSQL, Valkey and etcd

A comparison is worth nothing if the rivals are set up badly. `tools/compare/run` installs and runs them, and this
is how and why. The results are in [performance.md](../docs/performance.md). Apart from those on batches, the figures here only chose the settings: single runs of 2 s on a
32-core machine that was busy with other work, with the servers on 8 cores and the generator on 14 others.

## The same for all

- Three replicas on the same 8 cores and one disk, over loopback. A write is acknowledged once two have synced it.
  A read shows every write acknowledged before it.
- The generator of `rightlink bench`: 9,000 scanners, open loop, a timeout of 5 s, every answer checked. Only the
  `Driver` differs. To see that the checks work through it, we gave PostgreSQL a trigger that drops one insert in
  a thousand: 73 wrong answers in 2 s at 10,000 a second.
- Each point has a fresh cluster and a warm-up at its own rate. The stores take turns, point by point. A sweep ends
  when a store serves less than 95% of what is offered.
- CPU is user and system time of all server processes and their children.

## Rightlink and the baseline

Default settings, and the current generator for both. The rivals get an application server's shared, pipelined
connections, so Rightlink does too: 12 clients, and more above 1,500,000 a second. At 500,000 a second, 12, 24 and
64 clients cost 7.3, 8.5 and 10.0 µs an operation. `rightlink-9000` is the harder shape, in which every scanner has
its own connections and one request under way. The rivals were not run that way.

## Batches

We first sent PostgreSQL a statement for each operation, while Rightlink's pipelined clients batched theirs. That was unfair: it served 82,000 a second, and with batches it serves five or six times that.
Now a free connection takes every waiting operation of one kind, up to 2,000, and sends them as one statement or pipeline. Each connection has a thread of its own, and the generator has as many threads as it has for Rightlink.
The unbatched driver of PostgreSQL is in `621e0d2b`.

- **PostgreSQL** gets arrays as parameters: `unnest` for inserts and lookups, and a lateral join for scans. A batch of inserts is sorted, so that two cannot deadlock.
- **Valkey 9.1** has a sorted set for each depot, whose members are a key and its value. Depots are dealt to the primaries by their known shares of the load. It has `appendfsync always`, and each batch of inserts ends with `WAIT 1 0` and `WAITAOF 1 1 0`.
  Its p99 was 47 ms at 20,000 a second until we set `TCP_NODELAY` on the replicas' end of their links, for which it has no setting (`nodelay.c`). Then it was 12, on a busy computer.

These runs chose the pools. They took turns on a quiet 32-core EPYC, with the servers on 8 cores, for 3 s each after 1 s of warm-up. No answer was wrong. The generator's p99 of lateness was at most 0.6 ms at 300,000 a second, and 4.6 at 700,000.

| Connections for inserts, lookups, scans | p99 at 300,000/s, ms | Thousands served of 700,000/s | CPU there, µs |
|---|---|---|---|
| **PostgreSQL: 4, 3, 4** | 10.7, 13.0, 9.0 | 444, 413, 500 | 14 to 17 |
| 2, 2, 3 | 23.0, 10.9, 9.7 | 376, 409, 379 | 15 to 16 |
| 4, 3, 7 | 14.5, 13.1, 22.3 | 441, 447, 439 | 16 |
| Valkey, six shards: 2, 1, 1 each | 10.7, 13.5, 10.0 | 677, 597, 662 | 10 to 11 |
| Four shards | 9.6, 12.0, 12.4 | 490, 514, 482 | 10 |
| **Six shards: 1, 1, 1** | 8.9, 9.4, 9.2 | 696, 699, 700 | 10 |

Valkey promises less than the others. All its data is in memory, it has no failover that keeps every acknowledged write, and a read can see a write that no replica has. PostgreSQL has no failover of its own, and its primary answers reads without asking a standby.

## PostgreSQL 15 (Debian's)

One primary and two standbys, with `synchronous_standby_names = 'ANY 1 (*)'`. One table with a `bytea` primary key.
Reads go to the primary, since a standby can be behind. `tools/compare/postgresql.conf` has the tuning: data in
memory, no checkpoint during a run, generic plans, no JIT. We also give it 16 log files to reuse, as a server that
has run for a while would have. These follow common advice and were not measured one by one.

Before it had batches, statements were prepared, binary and pipelined. A connection that commits can do nothing else, so reads and writes
have separate pools. Rows 1 to 4 and 5 to 8 are two sittings.

| Readers, writers | p99 at 30,000/s | p99 at 60,000/s | Served of 100,000/s |
|---|---|---|---|
| 4, 16 | 2.6 ms | | 42,000 |
| 32, 32 | 8.3 ms | | 55,000 |
| 8, 48 | 2.8 ms | | 64,000 |
| 16, 48 | 2.7 ms | | 69,000 |
| **16, 64** | | 7.6 ms | 69,000 |
| 8, 128 | | 8.9 ms | 69,000 |
| **16, 128** | | 15.5 ms | 82,000 |
| 8, 256 | | 19.7 ms | 76,000 |

No one size was best, so it got 64 writers up to 60,000 a second and 128 above.

## etcd 3.7.5 (built from its Go module)

Linearizable reads, over gRPC with many calls on each connection. Tuned: an 8 GB quota, a snapshot every million
entries, errors only in the log, HTTP on a port of its own, and `GOGC=800`. The last is a small gain, if any:
158 µs an operation became 148 at saturation.

| Calls go to | p99 at 10,000/s | at 25,000/s | at 40,000/s | Served when saturated |
|---|---|---|---|---|
| the leader, 1 connection | 4.0 ms | | | 30,000 |
| **the leader, 2** | 3.3 ms | 9.1 ms | 71 ms | 41,000 to 43,000 |
| the leader, 8 | 4.5 ms | | | 36,000 |
| **all members, 2 each** | | 13.8 ms | 32 ms | 56,000 |
| all members, 4 each | 6.8 ms | 17.8 ms | 36 ms | 57,000 to 58,000 |

We began with the leader alone, which would have cost etcd a quarter of its peak. It now gets the leader up to
30,000 a second, and all members above.

## What the comparison leaves out

- The rivals' generator used glibc's allocator when the settings above were chosen, and Rightlink's used mimalloc. Against Rightlink's own gRPC, that
  generator later stopped near 55,000 a second, and with mimalloc reached 100,000 ([grpc](grpc.md)). So it may have lowered the rivals' peaks.
  Measured again with mimalloc, they held 10 ms at the same rates as before ([results](results.md), fifth sitting). The README shows those runs.
- Runs are short, start empty and fit in memory. PostgreSQL pays for no checkpoint and etcd for no compaction,
  while Rightlink's background work runs as usual.
- Each of etcd's inserts is its own transaction. Batches would raise its figures, and we have not built them.
- etcd counts every key up to the end of a scan's range, whatever the limit. Our scans end at the depot's end, so
  they cost it more as a run grows longer.
- The rivals' connections have threads of their own, so each request and answer passes between two threads. That adds a little
  latency, and no server CPU.
- Only Rightlink's failover is drawn (`tools/measure/plot-failover`).
