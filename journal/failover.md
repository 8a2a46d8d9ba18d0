# What a failure costs

[Earlier](results.md#failures), the worst of 20 kills stalled a client for 317 ms and a freeze for 501. A silent cut, a hung disk and
a large restart had never been measured. `tools/measure/load --fail` now does all of them but the last, which is `tools/measure/restart`.

## The last runs

As below, but after 300,000 records, and with the generator's own choice of threads. The kills are of `b74257a`, and the rest of `5e4f83f`. No request failed.

| Failure | Every run, ms | Worst | Must |
|---|---|---|---|
| kill -9 | 201, 186, 82, 66, 59, 63, 65, 66, 70, 70, 258, 67, 53, 68, 81, 74, 49, 113, 77, 73 | **258** | 250 |
| Freeze | 247, 257, 263, 302, 255 | 302 | 750 |
| Every packet to or from it vanishes | 260, 252, 249, 278, 245 | 278 | 750 |
| Its file system is frozen | 30, 32, 28 | 32 | 750 |
| SIGTERM | 77, 62, 77 | 77 | 250 |

The usual kill is quicker than it was, and the worst is slower, and just over the limit. We did not find what the three slow ones waited for. The worst p99 of a group that the machine did not lead went from 8 to 10 ms
in the second of a kill, and from 8 to 26 in that of a cut (medians). A node with 5.5 to 5.9 GB answered 1.0 to 1.2 s after its restart, and had caught up within 2.6 s.

## The first full set (`76adc04`)

Six nodes share 8 cores of a 32-core AMD EPYC virtual machine that ran nothing else. 9,000 unpipelined clients offer 200,000 a second,
from 10 threads, after 200,000 records were loaded. That is the peak: from the tenth second on, p99 was 8.1 ms at 200,000 and 17.5 at
240,000. A run of 40 s at 200,000 had 8.5, 10.6, 8.7 and 12.8 in its four windows, and no election.

Each run has a fresh cluster, whose busiest leader fails 3 s in. The figure is the slowest wait from then on, in ms. No request failed.

| Failure | Every run | Worst | Must, aim |
|---|---|---|---|
| kill -9 | 90, 123, 103, 92, 104, 128, 78, 93, 53, 78, 65, 80, 86, 175, 100, 83, 131, 82, 58, 53 | 175 | 250, 50 |
| The same load from 3,000 clients | 48, 32, 34, 40, 46 | 48 | |
| Freeze | 257, 241, 247, 239, 240 | 257 | 750, 300 |
| Every packet to or from it vanishes | 254, 246, 242, 247, 286 | 286 | 750, 300 |
| Only those of the other nodes vanish | 281, 284, 313, 243, 241 | 313 | 750, 300 |
| Its file system is frozen | 30, 29, 17, 27, 32 | 32 | 750, 300 |

For the last, each node has a loop-mounted file system of its own. Freezing one blocks writes and not reads. One kill had one election more than it needed.

**Groups that the machine did not lead do not quite keep their p99.** With `--timeline`, `bench` times each group's requests from when they
were sent. This is the p99 of the worst such group in each second, as the median and the worst of the runs above:

| | The second before | That of the failure | The one after |
|---|---|---|---|
| kill -9 | 9.2, 33 | 14.3, 36 | 8.0, 14.1 |
| Freeze | 7.9, 10.0 | 17.7, 124 | 7.1, 10.6 |
| Cut | 7.5, 9.8 | 16.5, 22 | 7.4, 9.0 |
| Cut from its peers | 7.8, 8.8 | 24, 28 | 10.0, 11.3 |
| Frozen file system | 12.0, 12.5 | 14.4, 14.8 | 9.2, 10.7 |

Here they share 8 nearly full cores with the backlog and with thousands of new connections. With 3,000 clients a kill leaves them at 6.9 to 9.2.
The 124 is a client's patience: probably requests that went by way of the frozen machine, in a group so quiet that they were a hundredth of its second.

**Restart**, with 5.4 to 5.9 GB on each of three nodes and 100,000 inserts a second. Each kill came 85% of the way to the next checkpoint. The node
answered a client after 0.93, 0.97, 1.11 and 1.07 s, and had caught up after 1.00, 1.16, 1.19 and 1.18. The second and fourth began with its files dropped from the
system's cache, though not from the host's. An earlier build took 1.12, 1.08, 0.99 and 1.21. We changed nothing for this, and missed the aim of 1 s by a little.

## A hung disk: do not wait for it

A leader applied an entry only once its own disk had it. So a hung disk stalled its groups until it gave way, which took 255 ms. That set two wishes against each
other: give way soon, and do not give way merely because all disks are busy.

But two followers are a majority. The leader now applies what is committed, whatever its own disk has, and the stall is gone. It can then afford to
wait 500 ms, not 200, before it calls its log slow. Followers still wait for their own disks, and so does a change of membership.
The log in memory is not trimmed beyond what is synced.

Leaders still flapped when 16 KB values saturated the shared disk at four times what it could take. Checkpoints fall behind on all machines, and each looks well
now and then. A leader now waits 2 s before it hands over to a mate that was itself slow lately. In 8 s there had been 75 needless elections, and then there were 5 and 4.
Part of that gain belongs to another change of the same hour, which calls a disk slow only beside a faster one; we did not separate the two.

We first built a rule of our own for that, by which a leader gave way when its followers had committed an entry 400 ms before its disk did. It was dropped as saying the same thing twice.

## Silence: wait as long as this leader needs

Followers waited 300 ms. They now wait 160, plus one and a half times the longest gap in the leader's messages in the last two seconds, up to 450. A busy leader is
heard every few ms and is missed soon. An idle or stuttering one gets about as long as before, or longer.

The stall is then about 240 ms: 120 for the client to ask another machine, 100 for that machine to doubt the leader, and the backlog.

**The stragglers of 125 ms** after a freeze fit clients that had an idle connection to that machine, and an old route. Each pays its 120 ms of patience once,
when it next wants a key there, and the picture shows the slowest of 20,000 answers. We left that. But a request with no route used to pick any open connection,
and now prefers one that has just answered.

## A kill: the kernel is slow to tell

We had taken a closed connection for instant news. Linux first frees a dead process's memory, and then closes its sockets one by one, from the highest number down.
In a small test, the highest of 3,000 closed after 4 ms and the lowest after 53. With 400 MB in small pages as well, it was 34 and 62. The links between machines are
the oldest, so the election began last. Each now has a second, high number.

That did not help by itself, as the second row below shows: clients still learn one by one. It is probably why 9,000 of them wait twice as long as 3,000. To reach 50 ms they would have to ask
a second machine after some 30 ms of silence, and so double the load at every hiccup. We did not try that.

Then thousands of clients dial at once. Each dialed a replica at random, waited for it, and half the time dialed again. A client now asks a machine that it is
connected to, and waits only 10 ms for a dial while it has such a one.

| On the quiet machine, at 160,000 a second from 6 threads | Kill | The generator's lag, p99 | Others |
|---|---|---|---|
| With the changes for disks and silence | 111, 147 | 9, 24 | freeze 295, hang 29 |
| And the high numbers | 170, 137, 114, 244 | 16, 27, 4, 32 | freeze 304, cut 287, cut from peers 468 |

**The unexplained queue** came back in those runs, as waits of 70 to 90 ms that began before the kill, and in just those runs the generator lagged most. It is probably
one of its threads falling behind, which would also fit the old 317 ms; we kept no lag for that run, so this is not proven. With 10 threads the lag stayed
under 1 ms in 19 kills of 20, though the worst of them still had a wait of 61 ms just before. So the last step changed the client, the generator's threads and the rate together, and we cannot say what each gave.

## On the development machine

Its cores were shared with compilers, and many runs say only that. Six nodes, in ms; a star marks a run whose waits were over 500 ms before the failure.

| | Kill | Freeze | Cut | From peers | Hang |
|---|---|---|---|---|---|
| Before, 80,000 a second from 3,000 clients | 44 | 448 | 4,068* | 1,711* | 255* |
| First changes, 50,000 from 3,000 | 1,873* | 721* | 296 | 304 | 12 |
| The same, 60,000 from 9,000 | 54, 51, 2,094*, 79 | 238 | | | |

The hang of 255 had calmed to under 35 ms half a second before. A node with 1.2 to 1.4 GB restarted in 0.5 to 0.6 s.
