# Links between machines

**Reading them.** At first a turn read at most 256 KiB from each peer, to be fair, and took up to 2,048 new
requests. That was wrong. Those requests can make more than 256 KiB for a peer, so under overload envelopes
piled up in the sockets, with the heartbeats behind them. With 16 pipelined clients offering 800,000 operations
a second to three nodes, groups lost their leaders and 19,000 a second were served; at 400,000, one run of two
collapsed too. Now a turn reads all that the peers have sent before it takes new requests. Two runs at 800,000
then served 427,000 and 521,000. (The box was busy with other work throughout, at a load average of 38 to 57,
and the later runs used a timeout of 2 s where the earlier used 5 s.)

**A closed link starts an election**, so only a real loss may be reported as one. An idle link ends with a
goodbye each way. A link that fails is not reported while a newer one to that machine lives. When two
machines dial at once, neither closes anything: both send on the lower id's link, and the other goes idle.

**Silent partitions.** TCP doubles its wait after each loss, so a connection can stay dead long after the
network has healed. Links and dials give up after 2 s. Measured with two ends that each sent every 50 ms, and
a firewall that dropped everything, the time from healing until both had a fresh message:

| Cut for (s) | 0.3 | 0.7 | 1.5 | 1.9 | 2.3 | 3.1 | 3.6 | 4.3 | 7.0 |
|---|---|---|---|---|---|---|---|---|---|
| Healed in (ms) | 315 | 737 | 754 | 354 | 155 | 147 | 653 | 53 | 335 |

The price: in three of those nine, a link was reported closed just after the network had healed.
