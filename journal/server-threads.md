# Which thread has the sockets

**Problem.** A request that is not pipelined costs a read and a write, and those cost far more than the tree
does: in a profile of the server with a machine that only refused, 90% of the time was in the kernel. The
machine has one thread. If that thread also has the clients' sockets, a node cannot use a second core. If
other threads have them, every request crosses between threads twice.

**Built.** Both, with the same code (`clients/room.rs`). `RIGHTLINK_IO_THREADS` chooses. Peers' sockets always
stay with the machine, and greetings have a thread of their own; neither was measured against an alternative.

All figures are single runs on a 32-core box that was busy with other work, so only large differences count.

One node on 4 cores, its machine refusing everything, closed loop, 3 s, load average about 9:

| I/O threads | 3,000 connections, one request each | CPU a request | 20 connections, 256 each | CPU a request |
|---|---|---|---|---|
| 0 | 131,000 /s | 7.6 µs | 4.0 million /s | 0.25 µs |
| 1 | 102,000 /s | 10.0 µs | 3.5 million /s | 0.44 µs |
| 2 | 211,000 /s | 9.8 µs | 3.6 million /s | 0.49 µs |
| 3 | 361,000 /s | 8.6 µs | 6.3 million /s | 0.53 µs |

`strace` counted one `recvfrom` and one `sendto` a request, and one `epoll_wait` for more than a hundred.

Three real nodes on 8 cores, the standard workload at 200,000 a second from 3,000 clients, 6 s, load average
about 41. Latency means little under that load, and every p99 was 90 ms or more.

| I/O threads | Served | p50 | CPU an operation, all nodes |
|---|---|---|---|
| 0 | 191,000 /s | 23 ms | 15.4 µs |
| 1 | 199,000 /s | 3.6 ms | 19.4 µs |
| 2 | 200,000 /s | 4.9 ms | 21.2 µs |
| 3 | 193,000 /s | 4.0 ms | 22.4 µs |

**Chosen.** No I/O threads is cheapest, and runs out of its one core at about a third of what is needed. So a
node gets two, unless it has few cores or a cache of 32 MB or less, which marks one of many small nodes on a
box. On a quiet machine we later raised that to four: see [following-the-bottleneck.md](following-the-bottleneck.md).
Later still, those threads were made to work only while the machine is busy: see [fewer-packets.md](fewer-packets.md).
