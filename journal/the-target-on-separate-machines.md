# The target on separate machines

## The questions

One computer shares its cores, its disk and its network among all nodes, so it cannot answer these.

1. **Does a machine that fails, returns or limps cost a belt anything, with real links and disks?** Three hosts of nodes and two generators are the least that has a majority, a third member and a load.
2. **Do lookups by parcel grow with the cluster?** They must grow five times from 3 hosts to 24, which needs 24 hosts and generators to match.
3. **Are 2,500,000 operations a second served with no failure?** [They were not](peak-on-separate-machines.md#the-seasonal-peak), nearly always at the busiest depot. That needs 30 hosts and about 20 generators, and the second question can use the same ones.
4. **Does the main job run at full size,** while the busiest host loses power and a zone is cut off? [The last run](where-the-time-goes.md#the-main-job-at-full-size) failed 8% of its requests for a cause that has been removed since. That needs 75 hosts and 18 generators. It also shows how long a snapshot takes to open when each node has a core.
5. **Does a standby keep up over a round trip of 80 ms, and take over in time?** That needs two sites of three hosts, and a generator.
6. **Does it keep up now that its backup reads and uploads side by side?** One computer did not show the fault, so it cannot show the cure. That needs the same ten hosts.

All hosts were virtual machines with four EPYC cores, and all runs had TLS and default settings. Their traffic goes through a tunnel that took up to a third of the cores, and the hypervisors withheld up to a sixth. **Each figure is one run.** No answer was wrong, but see [the keys that were never loaded](#the-keys-that-were-never-loaded).
The runs of the standby and of limping machines are of `f0077462` without link-time optimisation, and the others of `f1dd422b` with it. Neither was guided by a profile.

## A machine that limps

Three hosts served 250,000 pipelined operations a second, which is a third of their peak. No request failed. Without a fault, the slowest request of each 3 s took 80 to 290 ms.

| Fault of one host | It led nothing after | The slowest request | `status` said |
|---|---|---|---|
| It loses 1% of what it sends, for 25 s | **12 s,** and half as much after 10 | 242 ms | That its network loses packets |
| Its link has 20 Mbit/s, for 15 s | 3 s | **3.6 s** | That it did not answer, and later that it loses packets |
| Its disk does 30 operations a second, for 15 s | 4 s | 238 ms | That its disk is slow. It also reported **33 damaged pages,** which were only slow to read |

None led again while its fault lasted. The two with faulty links led again 15 s after those had ended, and the run ended too soon for the third.

## A machine that returns

Three hosts had 60% of the peak of a new store. One of them was away for 5 s at a time. The figures are the slowest request from the fault until some 5 s after the return.

| | Before any fault | Killed | Frozen | Cut off | Killed, with an empty disk |
|---|---|---|---|---|---|
| One depot, 285,000/s | 117 ms | 107 ms | 869 ms | 693 ms | 178 ms |
| 200 depots, 520,000/s | 321 ms | 1.1 s | 2.2 s | **Requests failed** | **Requests failed** |

With 200 depots, the backlog of the cut was never worked off, and 4% of the whole run was shed. The store had outgrown the cache by then, so 60% of a new store's peak was probably more than two hosts could serve. We ran no control without faults.
The limits of 100 and 500 ms cannot be shown on these hosts, but the freeze and the cut are well beyond theirs.

## Lookups by parcel

There were 20 million records, and one node on each host. The figure is the most that any offered rate got served.

| | 3 hosts | 24 hosts | Growth |
|---|---|---|---|
| Complete answers a second | 32,800 | 125,000 | **3.8 times,** where 5 were asked |
| Stale ones | At least 24,800. The higher step had not ended when we gave the hosts back | 150,000 | |

The busiest threads were 75 to 90% busy on 24 hosts. More load made it serve less: 103,000 of 500,000. A lookup took 164 ms at the median even at 60,000 a second, which suggests that each machine's window of reads is the limit, and not its cores. We did not profile it.

## 2,500,000 a second

Each run had a new cluster of 30 hosts with 10 million records of 100 bytes, and 22 generators. It was offered 1,500,000 a second for 6 s, and then 2,500,000 for 25 s.

| Build, in the order of the runs | Failed, of 62.5 million | Median, ms | The busiest node served |
|---|---|---|---|
| `f1dd422b` | 10.2% | 98 | 271,000/s |
| | 6.0% | 83 | 308,000/s |
| | 4.5% | 92 | 275,000/s |
| `49cb1986` | 4.9% | 65 | 213,000/s |
| `f1dd422b` | 3.7% | 68 | 297,000/s |

**The target is missed, and by more than [before](peak-on-separate-machines.md#the-seasonal-peak-is-still-missed).** The last release missed it alike on these hosts, which had 16 to 20 of their 120 cores stolen against 5 to 8 then.
The busiest node's thread was full at 300,000 a second in every run of the new build, and that depot needs 425,000. So keeping it in place does not help. We did not count the failures by depot. Its group must use more than one core on each machine.
The bulk load now takes 18 s where it took 5, since it ends by placing the depots' edges.

## The main job at full size

This had 300 nodes on 75 hosts, 18 generators with proxies, 4 billion records of 16 bytes, and 9,000 scanners that offered 500,000 operations a second. **The aim of no failed request is missed.**
The hosts were worse than [last time](where-the-time-goes.md#the-main-job-at-full-size): a round trip took 3.5 ms with a p99 of 36, and the bare echo itself failed 0.8% of its requests.

| Step | Took, or failed | Request: median; p99, ms | A read within a node: median; p99, ms | Computing; sending; disk; other; stolen; idle, % |
|---|---|---|---|---|
| Start | 6.6 s | | | 3; 3; 0; 15; 11; 67 |
| Load | 510 s, where it took 332 | | | 37; 8; 11; 18; 10; 16 |
| A bare echo, 20 s | 0.8% | 5.0; 3,523 | | 2; 3; 1; 11; 9; 73 |
| **Eight in flight,** 600 s | **2.1%,** where it was 7.1 | 23; 11,796 | 4.5; 40 | 13; 5; 6; 17; 15; 46 |
| **One in flight,** 100 s | **23%** | 130; timeouts | 5.9; 52 | 13; 5; 5; 15; 22; 40 |

- **With eight in flight,** 128,000 requests failed in the first minute. The host that had been the busiest at 18 s lost power from 64 to 95 s, and a zone was cut off from 289 to 349 s. The first failed at most 137. The cut itself failed 14 requests, and 114,000 more failed in its second half and just after.
  Of the 6.4 million failures, 6.2 million were at two generators, which had the busiest depot. They ran 7 and 25 s late, nearly all after 385 s, while the nodes were half idle. Twelve generators failed nothing, and had p99s of 75 to 1,049 ms.
  So something in a generator, or in its client or proxy, may still grow with time, or its host was starved. We did not profile them. That is the next step, and one computer can take it.
- **With one in flight,** the same faults came at 31 and 70 s. Requests were shed from the fifth second on, since a scanner's round trips passed 18 ms. The hypervisors withheld 22% of the servers' time.
- **A snapshot** took 158 to 613 ms to open under that load, with a median of 267 in nine. A `get` by the same command took 31.
- **A count of everything** had not ended after 15 s.

The loss of power was staged as before: the host was cut off, killed, and started with empty caches and no marks.

### The keys that were never loaded

The run with eight in flight reported 445,952 old keys as missing. Two of the 93 loaders had exited with 3, since a machine had refused them as overloaded, and `fleet` had gone on without them. It showed that only as `"hosts": 91`.
We ran just those two shares again. A key that had been missing was then there, and the next run had no wrong answer in 38 million. So the store had lost nothing.
Both faults [have been mended](suspected-regressions.md#small-faults): `bench --preload` gave up at such a refusal, and `fleet` did not stop.

These runs took 261 core-hours in all. About 50 of those went on that mistake, since the next step could not begin without the two hosts.

## A standby

Each site had three hosts of nodes, 80 ms apart. SeaweedFS and each follower had a host of their own. Values had 100 bytes.

| | Result |
|---|---|
| The first backup and fill, of 12 million records | 44 s |
| The lag when idle; at 50,000 inserts a second | 0.5 to 1.6 s; 1.3 to 3.6 s |
| **The lag at 150,000 a second,** in two runs | **4 to 23 s, and 4 to 12 s** |
| A planned cut-over while it was 20 s behind | It gave up after 9 s, and changed nothing |
| A planned cut-over at 50,000 a second | A client's puts paused for 2.5 s. All 71 that were acknowledged were at the new site |
| The old site becomes the standby, with a new backup of 30 million records | 52 s |
| A forced cut-over back to it, after all nodes were killed | The command took 2.4 s, and the puts paused for 3.6 s |

The backup alternated between 3 s of reading, in dependent round trips of 30 ms each, and 2 s of uploading. No run on one computer had shown that, since its cluster answered in a few milliseconds.
It now [reads and uploads side by side](standby.md).

### The same hosts, after that change

These are three runs in a row on one pair of sites, of `1b994c14` with the release profile. The store grew from 4 to 40 million records, and the hypervisors withheld 2 to 21% of the nodes' time. `status` was sampled a few times a second.

| 150,000 inserts a second | The median lag of each 5 s, once the load had settled | The longest |
|---|---|---|
| For 60 s | 3.1 to 7.7 s | **10.2 s,** just after the load had ended |
| For 90 s | 3.1 to 5.5 s | 7.0 s |
| For 90 s, with the follower frozen from 30 to 50 s | 3.5 to 8.8 s, apart from the catching up | **12.8 s,** before the freeze. That run's load had a stall of 3 s |

So the lag is usually about 5 s, and **passed 10 s in two runs of three.** It was 1 s when idle. After the freeze the standby was 25 s behind, and caught up in about 20 s, which is **twice the load, and not five times.**
The primary's hosts were four fifths busy, the standby's two thirds, and the backup's 8%. We did not find the cause of the two peaks. The runs took 5 core-hours.
