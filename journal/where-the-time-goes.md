# Where the time goes

## The question

The main job is 500,000 operations a second from 9,000 scanners, on 300 nodes that hold 4 billion records. Earlier runs of it gave medians and tails, but not what the machines were doing meanwhile.
One computer cannot hold that much data, and has no network between its nodes. So these questions need separate machines:

1. How far is each phase from what the hardware allows, and is the rest computing, sending, the disk or waiting?
2. Which machines finish last, and why?
3. What breaks first under more load, when the busiest host loses power, and in a count of everything?

The smallest cluster that answers them has a core for each node, which is 75 hosts of four cores, and hosts for the generators and proxies.

## How to repeat it

`tools/measure/fleet` ends with this table for the steps that it was given, and `tools/measure/load --table` prints it for a cluster on one computer.

```sh
tools/measure/fleet --hosts ... --me N --generators 18 --echo-hosts 18 --pipelines 3 disks up preload echo:500000:15 proxied:500000:120 \
    'proxied:500000:120:--in-flight 8' pipelined:500000:30 pipelined:1500000:15 pipelined:3000000:10 count:45s check
```

Each host reads the kernel's counters once a second. The shares divide all the time of the servers' cores, up to when 90% of the machines had finished:

| Share | Is |
|---|---|
| Computing | Our programs' time in their own code |
| Sending | The kernel's time for all their threads but the disk's. It includes sleeping and waking |
| Disk | The kernel's time for the disk's threads, and cores that were idle while a thread waited for the disk |
| Other | Other programs, and threads that ended between two readings. Here it is nearly all the tunnel that carries the hosts' traffic |
| Stolen, idle | Time that the hypervisor withheld, and time with nothing to run |

A start has finished on a host when its nodes are in the cluster, a bulk load when its share is stored, and a load when its generator has its last answer. A count or a check has when the host has done 95% of its computing.
All generators offer load for the same time, so they are ranked by their p99.

## The main job at full size

This is `62ea5b78` as users install it, with TLS and default settings. It had 75 hosts of four EPYC cores with four nodes each, and 18 more for the generators and proxies. Values had 16 bytes.
**Each row is one run,** in this order, and no answer was wrong. A round trip took 2.3 ms, with a p99 of 18 to 28. A synced write took 0.13 ms, and a burst of large ones ran at 2.9 GB/s. The hypervisors withheld a tenth of the servers' time.

| Phase | Took, or served | The limit | Half; 90%; the last had finished, s | Request: median; p99, ms | Within a node: median; p99, ms | Computing; sending; disk; other; stolen; idle, % | Waiting for a core, % of running | Why the last tenth was last |
|---|---|---|---|---|---|---|---|---|
| Start | 10 s | 0.3 s (a) | 7.2; 7.3; 7.4 | | | 2; 2; 0; 11; 6; 79 | 247 | No tail. All waited for `init` |
| Load 4 billion records | 332 s | 23 s (b) | 286; 300; 332 | | | 36; 8; 13; 20; 7; 16 | 316 | Slower machines: 0.50 cores stolen against 0.22, and equal shares to load |
| A bare echo, 500,000/s for 15 s | All | | 15; 15; 15 | 3.0; 930 | | 2; 3; 1; 9; 5; 79 | 56 | One pair of hosts fell behind. Half of the generators had a p99 of 17 ms or less, and 90% of 73 |
| **The main job, one request in flight,** 120 s | **450,000/s; 8.3% failed** | 5.4 ms (c) | 121; 122; 122 | **42; timeouts** | Read 3.0; 20. Write 4.3; 20 | 10; 4; 5; 17; 10; 53 | 66 | All generators fell behind (gap 1), and those of the busiest depots most |
| **The same with eight in flight** | **448,000/s; 7.1% failed** | 5.4 ms | 120; 138; 138 | **19; 14,352** | Read 2.7; 18. Write 3.9; 18 | 9; 4; 5; 16; 9; 57 | 59 | More work: six generators ran up to 17 s late (gap 1). The first 10 s had 12; 98 |
| The same for 60 s. The busiest host loses power at 24 s, and starts at 39 | 473,000/s; 1.4% failed | A stall of one timeout of a heartbeat | 60; 63; 74 | 14; 7,963 | Read 2.9; 18. Write 4.2; 19 | 9; 3; 4; 17; 8; 59 | 53 | Not the fault, which stalled requests for 0.3 to 0.6 s. All failures were at one generator, from 48 s on (gap 1) |
| 54 pipelined clients, 500,000/s for 30 s | All | 5.4 ms | 30; 30; 30 | 18; 76 | Read 7.9; 52. Write 9.3; 50 | 12; 5; 4; 20; 11; 48 | 107 | Slower machines: 1.33 cores stolen against 0.25 |
| The same, 1,500,000/s for 15 s | All | 5.4 ms | 15; 15; 15 | 39; 1,655 | Read 16; 111. Write 19; 116 | 16; 7; 6; 27; 10; 35 | 168 | The first second's backlog, and 1.01 cores stolen against 0.30 |
| The same, 3,000,000/s for 10 s | 2,900,000/s once begun; 1.5% failed | 3,200,000/s (d) | 11; 11; 11 | 106; timeouts | Read 18; 186. Write 22; 182 | 20; 8; 8; 29; 10; 26 | 229 | The generators were 9% idle, and the busiest leader's thread 2% |
| Count everything | **Stopped after 45 s** | 0.6 s (e) | | | | 7; 1; 2; 5; 4; 82 | 11 | All waited for the one command (gap 3) |
| Check | 21 s | 1.9 s (e) | 20; 21; 21 | | | 5; 1; 2; 31; 3; 58 | 272 | No tail. *Other* is here the check's own short-lived threads |
| 9,000 scanners with no proxy, eight in flight, 25 s | 456,000/s; 2.0% failed | 5.4 ms | 25; 26; 27 | 39; timeouts | Read 18; 188. Write 19; 200 | 10; 5; 4; 19; 11; 51 | 98 | More work: the busiest depots' hosts, while 13% of requests were forwarded. None failed after 21 s |

- (a) A handshake of half a millisecond with each node, and a few dozen round trips and syncs. We did not find what `init` waited for.
- (b) The three copies take 404 GB. The tunnel took 17 processor-seconds for each GB sent, which for those is 23 s of all 300 cores. The disks would need 2 s. The load sent about 1,200 GB, and wrote 2,100.
- (c) The echo's median, one more round trip to a follower, and a sync. The limit of the p99 is about that of a round trip.
- (d) The rate at which these generators would have had no idle time. It is not the servers' limit, which this cluster cannot show.
- (e) Reading one copy, or all three, at 2.9 GB/s on each host.

The check found the tree sound, with 4,063,000,314 records at depth 4. We did not read the new records back. The data did not fit on the volume that loses unsynced writes, so the host that lost power was cut off, killed, and started with empty caches and no marks, but with all that it had written.
The whole run took 130 core-hours.

### What a request waited for

These are the medians of a read in the main job with eight in flight, in ms. Each comes from its own sample, so they do not add up exactly.

| The scanner's queue and its generator | To the proxy's reply | Of that, two crossings of the tunnel | Within the node | Of that: queued; the round to a follower; encoding |
|---|---|---|---|---|
| 4 at first, and 190 at the end | 8.1 | 2.2 by a ping | 2.7 | 0.2; 2.3; 0.1 |

So a node adds half a millisecond to the round trip that it must make. About 3 ms are spent on the generators' hosts, whose threads waited for a core for half as long as they ran.

### The three largest gaps

1. **A client behind a proxy does work for every group on every request.** It has no routes, so it keeps a range for each group whose receipt it holds, and looks through all of them (`client/receipts.rs`).
   That was 60% of a generator's profile. As its scanners met more groups, the generators went from 15 cores to 28, and fell behind while the servers were over half idle. Three nodes have six groups, so no run on one computer had shown it.
2. **An operation costs the nodes 104 µs, and 5 on three nodes.** Their 52 cores went on small things: 160,000 messages and 140,000 writes to disks a second, and the wake-ups for those. Waking and switching threads led every profile.
   Nine of those cores read pages. 41,000 cold reads a second took 1 GB/s from the devices, since each unpacks a whole leaf.
3. **A count leaves the cluster idle.** It had not ended after 45 s, although the check read every page three times in 21.

Two smaller ones showed too. While pipelined clients' searches were forwarded, the nodes spent 6 cores on dialling each other and on handshakes. And 9,000 direct scanners took 20 s to settle.

### The first gap's cause

We first kept the ranges in the order of their high keys, so that a request for recent keys would pass over the groups that hold the past. **That gained nothing.** A scan asks up to its depot's end, and all of that was noted for the group that answered it.
So every group that had served one old scan counted as a former group of the newest keys, and each request presented as many receipts as it had room for. Now only the keys up to a page's cursor are noted.

These are two runs of the receipts' code alone, for 100 scanners that have each made two minutes of the standard mix over 600 groups. [The full size](the-target-on-separate-machines.md#the-main-job-at-full-size) then failed 2.1%, on worse hosts.

| | µs for each request | Receipts that it presents |
|---|---|---|
| Before | 28, 26 | 15 |
| Ranges in order | 29, 29 | 15 |
| Only the keys that were answered | 14, 16 | 4.9 |
| Both | 4.0, 2.8 | 4.9 |

## Three nodes on one computer

This is the same program on an idle 32-core EPYC, with three nodes on 8 cores, one disk, default settings and 14 pipelined clients. No time was stolen, and each row is one run. The three nodes are one *machine* here, so there is no tail of machines.

| Phase | Served | The limit | Request: median; p99, ms | Within a node: median; p99, ms | Computing; sending; disk; other; stolen; idle, % | Waiting for a core, % of running | Why the slow requests were slow |
|---|---|---|---|---|---|---|---|
| 500,000/s for 300 s | All, at 12.4 µs each | 1.1 ms (f), and 3.4 µs | 6.0; 49 | Read 2.4; 34. Write 4.9; 38 | 47; 20; 23; 0; 0; 11 | 46 | More work, once the data had outgrown the cache. Each 10 s had a p99 of 7 to 10 ms up to 100 s, and then of 19 to 113 |
| 1,600,000/s for 10 s | 1,062,000/s, at 4.9 µs | 2,700,000/s (g) | 81; timeouts | Read 44; 69. Write 51; 77 | 49; 9; 9; 0; 0; 34 | 26 | Three threads were full while a third of the cores' time was idle |

- (f) A bare exchange at that rate took 0.65 ms and 3.4 µs, an idle one 0.14 ms, and a sync 0.27.
- (g) 3.0 µs for each operation: 1.4 to 1.7 for the exchange, 1.0 in three replicas' leaves and 0.3 for pages.

| At 500,000/s: median; p99, ms | Queued for the machine's thread | Served, after a round or a commit | Until the reply is encoded |
|---|---|---|---|
| Reads | 0.45; 21 | 1.5; 12 | 0.26; 2.9 |
| Writes | 0.45; 22 | 3.9; 20 | 0.23; 2.7 |

The slowest requests waited for the one thread of their node, which was busy for 91% of the time. A typical write waited 2.4 ms longer than a read, for a disk that was 87% busy with 16,600 writes a second.
