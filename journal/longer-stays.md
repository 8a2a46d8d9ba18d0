# Edges stay longer, and the busiest stay put

## The problem

Each move of an edge leaves an extent, for as long as its records are kept. Edges left a machine once it was 5% fuller than the mean. In the first days that is very little, so most of a month's moves were made while the disks were nearly empty.
Each growth of the mean by a factor of e costs as many moves as the last. The aim was 30,000 moves in the first month of 300 machines at 500,000 requests a second, with the disks then within 10% of each other.

The planner also kept moving the busiest depot. At 2,500,000 requests a second [nine failures in ten](peak-on-separate-machines.md#the-seasonal-peak-is-still-missed) were that depot's.

## The options for the disks

| | Verdict |
|---|---|
| A margin that is a share of the disk's capacity | It needs no estimate. But a cluster with large disks would keep all its data, and so all its old reads, on a few machines |
| A share of the mean, scaled from the cluster's age to a month | It needs no state. But after a bulk load it would be larger than the mean for days, and new machines would get no data |
| **A share of what the edges' inflow comes to in a month, or in the retention** | Chosen. Each machine averages that inflow over a day, from gossip |

A cluster that is under an hour old has no such allowance, and it then grows no faster than the busiest machine fills. So a trial or a load test sees edges move as before. With half an hour, scaled down, the simulator's test of even disks failed: one had 1.6 times the mean. A machine that is short of room has none either.

These are of the planner's model, which carries out each order at once and copies no cold data. It plans every ten minutes after the first day, so it understates the moves of the first row. The mean disk ends with 505 GB.

| Margin | Preference for groups that lag | Moves | Fullest over emptiest |
|---|---|---|---|
| 4% of what is there now | None | 75,446 | 1.108 |
| 4% of a month's, and 5% of what is there | None | 21,443 | 1.108 |
| 4% of both | None | 21,700 | 1.080 |
| | By the members' mean, for busy edges | 24,642 | 1.081 |
| | By the fullest member, for groups of many edges; those with few leave early | 27,031 | 1.080 |
| | By the fullest member | 24,197 | 1.087 |
| **3.5% of both** | **By the fullest member** | **24,341** | **1.076** |

The preference seems useless there. It shows in other clusters, with a margin of 4%:

| | Without it | With it |
|---|---|---|
| 2,500,000 requests a second | 20,370 moves; 1.421 | 6,467; 1.103 |
| 48 machines | 8,826; 1.149 | 2,840; 1.093 |
| A retention of eight hours | 0.57 moves a second | 0.40 |

Where most hosts are busy, some groups always cost a little more than others, and their machines never had a turn.

**What we got wrong.** Our first study found no setting that met the aim: the emptiest disk had 190 to 365 GB. Its roster had unequal zones, and each zone has a copy of everything. With equal zones its first setting was nearly enough.
We also expected to need the cleverer preferences above, and they gained nothing.

## The busiest depot

An edge that nearly fills a group makes its machine seem slow, and every other a better home. A move makes a backlog, which takes ten times as long to work off, so one move led to the next. [A higher price](patches/price-of-a-full-spot.patch) for such a move had changed nothing.

An edge with more requests than a leader should have, which is 120,000 a second, is now an *anchor*. It stays for five minutes with the same leader, unless its group lacks a member or has filled a machine. Other edges move away from it.

- Our first rule held only the busiest edge. But a leader with a backlog is guessed to hide up to twice its rate, so the second depot could pass for the first. So every such edge is held, unless it shares a machine with a busier one.
- Late writes behind an edge count toward its rate. They can split it into a dozen spots, none of which is heavy.
- That rule also let it move once a minute. Each such move at the peak fails requests, so it would only have spread the failures out.

The price is that an anchor which lands on a host with steal time stays there. A machine that is slow by its peers' judgment still loses its leads.
