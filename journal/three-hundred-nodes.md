# Three hundred nodes

[The summary](figures-before-format-8.md#three-hundred-nodes) says what the machines were. This is every run that we made on them with `tools/measure/fleet`, and what each taught us. There were two clusters, each of 79 hosts.
All runs had 4 billion records of 16-byte values, 9,000 scanners and TLS, and were built without link-time optimisation. None gave a wrong answer. We did not run `check` on either cluster, or read the new records back afterwards.

## The first cluster

This was `e62b63f` with an early version of gathering, and without probation. The load took 275 s, and left the fullest node with 1.07 times the mean. The hosts had 15 to 28 cores withheld in all. A round trip took 2.2 ms, with a p99 of 11.

| Load | Seconds | Served | Failed | Median, ms | p99, ms | Hops | Handoffs |
|---|---|---|---|---|---|---|---|
| Echo on 24 hosts, 250,000 | 5 | 248,419 | 0 | 2.5 | 33 | | |
| Proxies, 250,000 | 20 | 249,937 | 0 | 8.8 | 31 | 1.01 | 1,205 |
| Proxies, 500,000 | 30 | 499,083 | 13,485 | 9.5 | 84 | 1.00 | 1,456 |
| Direct, 250,000 | 20 | 249,651 | 0 | 13 | 71 | 1.09 | 1,142 |
| Proxies, 500,000 | 50 | 497,939 | 60,404 | 9.6 | 197 | 1.00 | 574 |
| Direct, 250,000 | 30 | 249,636 | 35 | 9.9 | 47 | 1.09 | 270 |
| Proxies, 1,500,000 | 10 | 745,473 | the rest | 88 | | 1.00 | 377 |
| Proxies, 400,000, and a host that had been the busiest loses power | 40 | 393,037, without that host's generator | 2,979 | 9.1 | 72 | 1.00 | |

There was no collapse, and no election but those of the power loss, which did not raise the rate of failures. We learnt three things.

- **The median is the limit.** 9,000 scanners with one request each, at 12 ms a request, make 750,000 a second, which is what the run of 1,500,000 served. [fewer-packets](fewer-packets.md) then shortened the wait for a round.
- **Handicaps ran away.** The network's usual jitter looked like queueing, so leaders with 5,000 requests a second took themselves to be overloaded, and 28 were active. [gathering-edges](gathering-edges.md) has the cure.
- **Edges were gathered in the 8 s between two loads,** and the next load paid for it. They now wait for a lull of 30 s.

## The second cluster

The load took 277 s, and again left 1.07 times the mean. About 6 cores were withheld in all. A round trip took 1.7 ms, with a p99 of 7 to 12.

| Commit | Load | Seconds | Served | Failed | Median, ms | p99, ms | Hops | Handoffs | Leaders changed |
|---|---|---|---|---|---|---|---|---|---|
| `1f2522b` | Proxies, 500,000, straight after loading | 60 | 499,858 | 1,720, all in the first seconds | 7.6 | 43 | 1.00 | 2,511 | 0 |
| | Proxies, 500,000 | 600 | 499,937 | 34,811 | 7.4 | 32 | 1.00 | 3,142 | 10 |
| `b880a4d` | Echo on 17 hosts, 250,000 | 10 | 249,819 | 0 | 1.9 | 22 | | | |
| | The same, 500,000 | 10 | 499,204 | 0 | 2.9 | 22 | | | |
| | Direct, 250,000, straight after every node was killed and started | 20 | 240,691 | 82,823 | 12 | timeouts | 1.10 | 122 | 456 |
| | Direct, 250,000 | 600 | 249,823 | 100,673 | 11 | 2,228 | 1.08 | 650 | 37 |
| | 79 pipelined clients, 2 million | 10 | 1,066,643 | the rest | | | 1.05 | 236 | 8 |
| | The same, 5 million | 10 | 1,469,773 | the rest | | | 1.04 | 236 | 2 |
| | The same, 20 million | 10 | 610,810 | the rest | | | 1.05 | 352 | 4 |
| | Proxies, 500,000, two minutes later | 15 | 482,822 | 40,755 | 12 | 1,581 | 1.01 | 211 | 0 |
| | The same, with two hosts failing | 80 | 475,273, without their generators | 272,992 | 8.5 | 1,507 | 1.00 | 357 | 52 |

But for the last row, every change of leader was one that the old leader had offered, and none came from a timeout. Only the run of 20 million had restarts from the root, 427 of them.
The generators ran 1.9 s late in that run, so it does not show what the cluster could have served. We did not find the p99 of what was served in the overloads, or the time to recover from them.

In the ten minutes through proxies, the nodes used 41 cores and the proxies 19, and 17 leaders carried the edges. A bulk load leaves every level-1 node in the first group, which hands them out at 33 a second.
That went on into this run's second minute, and accounts for most of its handoffs. In the eight samples of 55 s after that there were 20 to 204, or 1.4 a second.

**The proxied runs at the end were much worse than those at the start, and we do not know why.** The build had changed, every node had been restarted with a cold cache, overloads had gone before, and the hosts' neighbours may have changed too.
So the two failures were measured against a background that was already failing. After the power loss, throughput fell by a fifth for under half a second and was then above the offered rate. The failures came over the following 25 s, most of them after that host's nodes had been started again.
Each host was chosen as the busiest some seconds before it failed: about 5 for the first, and 15 for the second.

## What the tree's parts contribute

Each part was held in turn for 10 s of 100,000 a second, direct. No request failed, and none restarted from the root.

| Held | Hops | Forwards for each search | Forwarding facts followed | Right links followed |
|---|---|---|---|---|
| Nothing | 1.121 | 1.018 | 107 | 0 |
| Posts | 1.136 | 1.015 | 25 | 0 |
| Relays | 1.124 | 1.019 | 77 | 0 |
| Right links | 1.114 | 1.021 | 200 | 0 |
| Forwarding facts | 1.121 | 1.018 | 0 | 0 |

So for that long, none of them is missed alone: a machine's own copy names the right group, and the others back each other up. In the ten minutes of direct load, 11.8 million searches followed 9,590 forwarding facts and 4 right links.
[one-step-routing](one-step-routing.md) holds several at once, on one box.

**The same comparison in a split storm was not made.** `hold` fails while a machine is down, and we had destroyed a host by then. One storm ran with nothing held: 976 splits a second at one edge, and 1.001 forwards for each search.
Its clients keep to one machine each, and 2,732 of 240,000 requests failed, probably those sent to the destroyed host.

## What to try next

- Send readers to followers when a leader's network is its limit, and keep an edge that cannot be divided on a host that is known to bear it.
- Let a scanner work off a backlog with more than one request in flight. A stall of 300 ms takes it about as long again to make up, and in that time any other delay adds to it.
- Give a returning machine its leads back only when its cache is warm, or not at all while they are busy.
- Run the failures on a fresh cluster, and the holds before them.
