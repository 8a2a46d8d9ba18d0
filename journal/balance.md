# Balance without a master

**This page's conclusion was wrong for requests.** It aimed at giving every machine an equal share, and reached that. But an equal share of
Tollgate's load is too little to batch, and on 300 machines the policy collapsed at 200,000 operations a second and never stopped moving edges.
[Gathering the edges](gathering-edges.md) has replaced its rules for edges and its handicap. The sampling, the gossip and the rules for cold data remain.

**The problem.** The first policy added a group's requests and bytes into one pressure, and moved only edges. On 30 machines, 40 s of
the standard workload left the fullest with 1.38 and 1.46 times the mean data (two runs). A load with no edge did not spread at all.

**The second policy** offered whatever was cheapest to any group that was clearly better off. Four choices shaped it.

- *Separate reasons, not one sum.* On 30 machines, depot 1 brings 17% of the data, and a triple should hold 10%. So that edge must go
  round, although no move of it evens out requests. On paper, a sum that weighs bytes enough for that would also give an empty machine
  five times its share of requests. So busier, filled by an edge, and fuller each have their own test (`cluster/load/bid.rs`).
- *Requests are counted, and busy time only corrects the count.* Batching makes busy time a poor measure: the more that arrives,
  the less each request costs. A machine that is over half busy, clearly busier than others, and has
  no more requests to show for it, weighs its requests more, up to eightfold. Waiting for a core counts as busy.
- *A sample is enough.* A machine keeps the 128 freshest reports and sends 24 and its own to one neighbour five times a second,
  whatever the cluster's size. The receiver of an offer has the last word, so stale reports cost only refused offers.
- *Sampling.* A request costs two counters. About 500 a second in each group also note their key and leaf. The samples are looked at
  only if some move might be made.

**Measured on real processes**, with syncs stubbed out, on a shared and overloaded box. One run each. Load and data are multiples of the mean.

| Case | Result |
|---|---|
| Standard, 30 machines, 20,000 a second, 120 s | data 0.94 to 1.07; 1.008 hops; no move while idle. The box stalled, so leaders changed and 671 requests timed out |
| Then depot 101 becomes the busiest | after 10 s the busiest machine reports 3.7 (that depot alone is 5); 1.004 hops |
| 2 of 6 machines share one core with three spinning loops | within 15 s they serve 0.3 and 0.4, the others 1.3 to 1.4 |
| Random keys, 9 machines | load 0.90 to 1.10, data 0.99 to 1.01, 33 moves in 30 s |
| Preload of 600,000 records, 6 machines | data 0.99 to 1.01; 14 MB moved of 82 |
| Then only reads; then only hot keys | load 0.92 to 1.10 after 18 moves and 2 changes of leader; 0.90 to 1.08 after 31 more |
| 3 machines join 6 under load | data 0.87 to 1.13 within about 6 s, with 24 MB a machine |

**Measured in the simulator**, where nothing else disturbs it. On 30 machines with 200 depots and 6,000 requests a second:

| Seconds | 10 | 20 | 40 | 60 | 80 | 100 | 110, after the busy depot changed | 120 |
|---|---|---|---|---|---|---|---|---|
| Busiest machine (depot 1 alone: 5.1) | 5.0 | 5.6 | 5.1 | 5.9 | 5.4 | 5.3 | 5.1 | 5.1 |
| Fullest machine | 1.44 | 1.15 | 1.09 | 1.11 | 1.09 | 1.06 | 1.10 | 1.07 |
| Moves in the last 10 s | 311 | 161 | 102 | 39 | 51 | 18 | 158 | 29 |

Heavy edges move on when their machines are a tenth fuller than the mean, and each displaces a few light ones. So moves never quite
stop under this load, but grow rarer as data grows. With 60 equal depots, a test allows five in 10 s (`crates/sim/tests/sim/balance.rs`).

On 1,000 simulated machines, 60 depots had spread over 54 machines after 9 s. But there every edge is far above a machine's share, and
in a cluster so young each moved on about every 3 s. That has not been run on real processes, nor with much data.

**Write ids.** A parcel carried the giver's whole table of sessions. With 4,000 clients on 3 machines that was 25,343 entries in 12 moves,
more bytes than the leaves at about 30 each, and the receiver kept them all. Each session now has bounds on the first eight bytes of the keys
that it wrote, and goes only with a run that those touch: 3,084 entries in 12 moves.

**What went wrong.**

- Samples were joined wherever their leaves had overlapped. In a young tree that made one spot of all depots, and the whole load was
  passed from machine to machine. Samples are now kept apart by the edges between them.
- With one depot, 346 moves were made in 25 s. Leaders chased the reads that trail an edge, took late uploads for edges, and evened out
  machines that were all nearly idle. With those three stopped, and a floor for hot leaves, it was 33.
- Leaders handed over their lead whenever they had no edge to give: 90 extra elections in 40 s, though some may have been the box's
  doing. Now only a load that is spread over many leaves is a reason.
- A group's own rate counted beside its machine's. That made a machine with three groups look less busy than one with two, so it kept too
  much after a failure. A test of just that case found it.
- A move had to gain 15%, so a machine could stay 1.18 times as busy as the mean for good. A test with a bound of 1.17 passed by luck: with other seeds it failed 2 times in 16. The
  gain is now 10%, and it failed in none of 16 and then 1 of 24.
- A heavy edge went to the emptiest machine, which was then a quarter too busy until it had passed on its own edges. It now goes to the idlest that has room. The test of that failed with
  5 of 40 other seeds before, and 2 of 48 after.

**Not done.** Disks are taken to be of one size. A follower's work is not counted, except as busy time. One key that is too hot for one
machine stays too hot.
