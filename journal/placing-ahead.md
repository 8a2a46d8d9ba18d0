# Placing edges before the load

## The problem

Three nodes on 8 cores hold 170,000 requests a second from 9,000 scanners with TLS at about 10 ms, once they have settled. Their first two seconds had [10 to 16 times that](a-core-for-each-shard.md#what-it-did).
A preload left most edges in one group. The planner found them half a second into the load and moved them, and each move made its scanners dial.

That load takes 6.3 of the 8 cores, and a handshake about 0.55 ms. So 3,000 dials use up a whole second's spare time. A scanner has one request under way and sends one every 53 ms, so slower answers put it behind.
At 120 ms it pings and probes, and may dial a third machine, which feeds the overload. **Runs therefore fall into two kinds,** with about 2,000 dials or over 10,000, and one run says little.

All runs here are on idle 32-core EPYCs, with `--release` and a new cluster each. A p99 is of the worst kind of request, timed from when it was due. No answer was wrong.

## Who places them

| Option | Verdict |
|---|---|
| The planner spreads depots that have no requests | [Tried earlier](at-the-limit.md). Most depots appear in a load's last second, and nothing tells the loader when the moves are over |
| Each leader reads its depots' pace from the times in their last leaves | Not built. It needs no loader's help, but reads leaves, and a depot that had closed for the night looks idle |
| The loader assigns groups itself | Not built. It would repeat the planner in each client, and need an operator's rights |
| **The loader names its depots and their sizes, and one machine runs the planner's search on that** | Chosen. It is one request, which returns when the edges have moved |

`import`, `restore` and the generator's preload all send it. The search is given 720,000 requests a second, the most that one layout serves. A lighter load is gathered later, when dials do no harm.
An edge whose depot has been written for more than a leaf since the loaded key is in use, and stays. So a backfill does not disturb a live cluster.

**An empty cluster gains nothing.** Nobody knows its depots, and empty leaves that were placed ahead would be merged away within seconds. Its first deal still makes 4,100 scanners dial, and the opening had a p99 of 1,044 ms in one run.

## What went wrong first

We counted the generator's dials, forwards and probes in each tenth of a second.

| What we saw | Cause | Change |
|---|---|---|
| With balancing held, so that nothing moved, there were 5,200 dials in half a second | One node had all the load, and its scanners fell behind and probed | None. Moves are only one cause of dials |
| **The first version was worse than none:** 4,400 dials against 600, and 77,000 extra hops for pipelined clients against 900 | The rest of each depot counted as the trail of a moving edge. For a second its responses carried the coming route in place of their own | An idle edge leaves no trail |
| The first group had 35 to 54% of the first second's requests, and the planner moved 200 edges again | Reads are of the last second's records, which at first are the preload's last | The edges take 16 MiB of those with them, by their shares, and the largest depot stays. None moves in its first 2.5 s of writes unless its leader has a backlog |
| 1,000 to 2,000 dials were left | Those reads put a third machine in demand for one second | Reads alone make a scanner dial a third machine only if it is wanted most, or 16 times a second |
| A scanner that is sent to a follower dialled one by lot | Found by reading | It prefers one that is connected |
| A later move of 100 edges doubled one second's p99 | All their scanners heard of it within 53 ms | Each hears at a moment of its own, within 375 ms |

We also lengthened a move's lead by an eighth of a second, to spread its dials further. A group whose time is stolen then kept an edge for longer than its test allows, so that was taken back.

## Three machines made three plans

The test of real processes once found the six edges divided 2, 1 and 3 among the leaders. On a crowded computer it failed 5 runs of 14. We guessed that the moves had outlasted the loader's patience, and had each machine print its plan.
In the three failures that we read, no move was late. **The one request had reached two or three machines,** since a client tries another when the first stays silent. Each made a plan and ordered its own moves.

| Why the plans differed | Change |
|---|---|
| Just after a load, gossip has each group's bytes from another moment of it. Three machines with the same records were said to have 2.4 MB, 0 and 0 | The plan leaves bytes out |
| Of equal depots, the plan began in the home of the last, but the search leaves the first in place. So a second plan began wherever the first had sent that depot | Both take the first |

Letting only one machine plan would have needed a search for it and a new message. A request that is harmless when it comes twice needs neither.
The plans agree only while the machines know the same groups, and think the same ones fit. In a large cluster each keeps a sample of the reports, so there they can still differ. We tested three and six machines.
The price is that an edge may be placed on a machine that is fuller than the others. The planner moves it on for that reason once it is in use.

With the two versions running side by side on the same crowded cores, 18 of 58 trials were uneven before, and 2 of 42 after. We did not trace those two.
In one earlier failure all plans agreed, and an edge was later found in its neighbour's group. An idle edge counts as cold data, so the same stale bytes may have had it given away. That is a guess, and nothing prevents it.

Reading found one more weakness, which we did not stage. A leader that is told of an unused depot forgets its samples, and for 2.5 s keeps all its edges unless it has a backlog. So a backfill of a closed depot can delay a move of its busy neighbours.

## Threads

Each node had four I/O threads, so twelve shared the 8 cores with nine others, and six or seven were waiting for a core on average. They were kept because their time is judged by the clock, which counts that wait.
Each row is one run, of the second sitting, with [these switches](patches/crowd-switches.patch). The figures are of its last three seconds.

| I/O threads of a node, and other changes | CPU, µs | Threads that wait for a core | p99 of the last two seconds, ms |
|---|---|---|---|
| Four | 38.8 | 6.2 | 13.6, 14.4 |
| **Two** | 36.0 | 2.6 | 9.1, 7.7 |
| Two, which replies do not wake | 37.4 | 3.0 | 8.7, 9.8 |
| The same, with beats of 0.8 ms for them and the machine's thread | 37.5 | 2.6 | 12.9, 11.1 |
| Three, likewise | 38.7 | 4.1 | 10.0, 13.6 |
| Two, and a beat of 1 ms for the machine's thread | 34.9 | 2.1 | 8.7, 8.9 |
| Two at `nice` 5, and handshakes at 10 | 37.7 | 3.3 | 18.6, 15.2 |
| Two, and both kinds in `SCHED_BATCH` | 36.6 | 2.9 | 10.1, 9.5 |

So a node now has as many as its share of the cores leaves, and two at least. It lends a crowd's sockets as soon as 64 requests wait, and not 512.
The beat looked best, but in the third sitting four runs with one had openings of 67 to 477 ms, and the run without had 22. It is not kept.

**One pool for the node** was the plan for several shards. Sockets are dealt to the shards in turn, so a thread for each shard is such a pool, and a crowd now always gets that.

TLS now prefers AES-128 with SHA-256. The software SHA-384 that goes with AES-256 was a tenth of a handshake's profile. We did not time that change by itself.

## What it gained

The fourth sitting had no time stolen. Each row is one run of 6 to 8 s, with a million records unless it says otherwise. *Before* lacks all of this entry, and an hour of other changes.

| 9,000 scanners with TLS | Build | p99 of the first 2 s, ms | p99 of the rest | CPU, µs | Dials |
|---|---|---|---|---|---|
| 170,000/s | Before | Over 224, which is the whole run's | 9 to 10 from the fourth second | 38 | 6,348 |
| | Now, twice | 36, 20 | **9.0, 8.2** | 36 | 1,412, 908 |
| | Now, with 4 million records that the preload has scattered | 137 | 9.9 | 37 | 2,001 |
| | Now, with two shards | 123 | 131 | 41 | 1,811 |
| 140,000/s | Now | **8.3** | 7.6 | 39 | 797 |
| | Now, with two shards | 43 | 18 | 46 | 1,766 |
| 100,000/s | Now | **7.8** | 5.6 | 51 | 1,385 |
| | Now, on another new cluster | 44 | 5.5 to 6.1 in each second | | 1,807 |

On the third sitting's host, which lost 2% of its time, 170,000 a second settled at 15 ms. With 500,000 a second from pipelined clients, the first two seconds had 8.6 and 10.4 ms from when each request was sent, and later ones 6.4 to 9.5.
The generator was itself 22 ms late there, so that run does not show the ratio. At 600,000 on the third host it was 19 ms over 15.

## On a worse host, and what it costs elsewhere

The fifth sitting's host withheld up to a tenth of the nodes' time, and an operation took 40 µs. The programs were the fourth sitting's. **There 170,000 a second is all that the cores can do, and nothing settles.**
Each figure is one run, and the two columns took turns.

| Load | Figure | Before | Now |
|---|---|---|---|
| 170,000/s with TLS, for 8 s | p99 of the first 2 s; of the rest, ms | 4,063; 4,080, and 3,046 failed | 162; 171, and 2,015; 2,097 |
| The same with scattered records; and for a minute | Failed | Not run | 17; 113,419 |
| 500,000/s, pipelined | The two p99s | 33; 31 | 15; 32 |
| 24 nodes on 8 cores, 60,000/s from 2,000 scanners | The two p99s; dials | 130; 92; 2,268 | **216; 171;** 1,181 |
| 300 nodes on 22 cores, 300,000/s, pipelined | The two p99s; the generator's own lateness | 229; 28; 45 | **827; 51;** 160 |
| The busiest of three nodes is killed under 100,000/s with TLS | Longest stall; time until normal, ms; dials | 577; 876; 10,587 | **788; 2,875; 21,778** |

No request failed in the last four rows. **The last three are worse than before, and we do not know whether that is the host or these changes.** [Later runs](suspected-regressions.md) cleared two, and mended the 24 nodes.

- After the kill, the planner made 38 moves where it had made 11. Two I/O threads may also be too few for a survivor, which `RIGHTLINK_IO_THREADS=4` would show. So may be the wait after a queued dial, which keeps a scanner's requests forwarded for longer.
- In a large cluster an edge that is placed leaves its depot's last records on another machine, which few scanners are connected to. On 24 nodes there were 8.3% of extra hops and not 6.8. Starting the search from where the ends already lie would move fewer.

## What stands in the way

| Aim | The measurement | The next design |
|---|---|---|
| An opening within twice the settled p99, at 170,000 | It is 2.5 to 4 times, and 14 with scattered records. Scanners that have never read the keys behind their edge lack routes and connections, so 6 to 12% of the first requests are forwarded, at 80% of the cores | A scanner reads such keys from a replica that it is connected to. On three nodes there always is one |
| Less processor time | Of 36 µs, the kernel's work on sockets takes 15, and the I/O threads' own code 7, in which no function has 1.5%. The machines' threads take 9.5, and the disks' threads 4.7 | One system call for a turn's sockets, and one allocation for a connection's TLS state. Both need unsafe code or our own record layer |
| Scanners with two shards on fewer than three cores | Their sockets cost the same, but the logs and watermarks take 1.2 cores and not 0.8, and threads are switched 58,000 times a second and not 38,000 | One log for a node's shards. Or the planner keeps a crowd's edges on groups whose replicas are all first shards |
| An idle insert within 1.4 times its floor of 0.52 to 0.66 ms | 1.30 and 1.64 ms on two hosts. With files in memory it is 0.90, and a lookup takes 0.46 to 0.59, where two exchanges take 0.3. So it would miss even with no disk | An insert [wakes 26 threads](one-wait-for-the-disk.md#what-it-gained). The machine's thread must submit the writes, and poll before it sleeps. We changed nothing here |

Some hundreds of dials are left in the first half second. A scanner with a short history takes a few reads behind its edge for its main demand. [This patch](patches/patient-readers.patch) has it forward 16 first.
With 1,500 scanners on a busy computer it made 64 dials in place of 90, in one pair of runs. On the fifth host it had openings of 258 and 561 ms. That is too little to go by, so it is not in the product.
