# Loading in bulk, on machines that differ

**The problem.** Four billion records fill two thirds of each of 300 disks of 8 GB, and were to go in within twenty minutes. A new
cluster has its whole tree in one group. Balance moves an edge after watching it for a second or two, and old leaves at 4 MB a second
for each group, so it can only chase a load that writes at thousands of places.

All figures are from single runs on virtual machines of one core, with real syncs, loaded from machines of four.

## Batched inserts were not needed

We had expected to add a request that carries many records. It would have needed a rule for a batch that spans two groups, and one
for its retry after a move. So we measured first: three machines took 144,000 ordinary puts a second from one thread. That is four
times what each triple had to take, and the idea was dropped.

## Scattering

A loader names each stretch of keys just before it writes there (`replica/balance/scatter.rs`). The stretch is cut out and handed
over while it is empty, by the same two commands that balance uses. Nine machines, 24 stretches at a time:

| | Records | Seconds | Data moved afterwards | Emptiest and fullest machine |
|---|---|---|---|---|
| Balance alone | 16.7 million | 61.7 | 176 MB | 702 and 785 MB |
| **Scattered** | 16.8 million | 42.2 | 39 MB | 754 and 769 MB |

On twelve machines, 160 million records took 232 s and left 5,429 to 5,449 MB on each, with 50 MB moved. A second run, with more
stretches at a time, left 5,253 to 5,521. In a third, of 100 million in 60 s, a machine on a crowded host fell 1.1 GB behind its mates, and was still
behind half a minute later. On 30 and 45 machines the spread was wider: 4,332 to 5,667 MB, and 4,374 to 5,566.

**Considered and not built.** Cutting the whole key space first, as stores with a master do: empty leaves are absorbed after two
seconds, and an import from a pipe does not know its keys beforehand. Dealing stretches out in turn: several loaders would each have a
turn of their own, and none would allow for a machine that is slow or fuller than the rest. So the giver draws three groups, drops the
busiest, and takes the emptier of the other two.

`restore` scatters each part. `import` does so where its input ascends, and then stores four stretches at once. Two imports of three
million sorted lines, run together from two machines, took 17 and 20 s. One with every thousandth line out of order took 34 s alone.

**What went wrong.** With 300 processes on twelve cores and 128 stretches at a time, the load collapsed: the processes starved, half of
the groups were without a leader at any moment, and 3.7 million records went in in 110 s. With 32 stretches, and after surveys and posts
had been made cheaper, 18 million took 29 s. Both changed at once, so we cannot say which mattered. A loader has no brake but its window.

## Hot edges and cores

The busiest depot brings 85,000 operations a second from clients that wait for each answer. Three machines of one core served 27,500
of those, and a leader with four cores all 85,000. Balance knew nothing of that: it sent that edge to whichever machine was emptiest.

Machines now report their cores. They count only for an edge with over three times a machine's mean rate (`cluster/load/bid.rs`). Weighing every
request by them was rejected on paper, since a large machine would then take four times its share of a bulk load, and has no larger disk.
Followers are not looked at, so large machines should be given zones of their own, which makes them each other's mates in a new cluster.

That was tried only on one box, where 18 of 300 processes had four cores and the rest one: the busiest edges were on those within 12 s. The
large run that it was meant for did not take place, for want of machines.
