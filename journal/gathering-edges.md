# Gathering the right edges on few leaders

**The problem.** [Balance](balance.md) gave every machine an equal share of the requests. At Tollgate that is 1,700 a second, which is too few to batch, so each
request paid for its own packets, wake-ups and sync. An outside review found that 300 machines collapsed at 200,000 operations a second, and made 10 to 20
handoffs a second under a steady load. Its experiment put 200 edges on six leaders by hand, and the p99 of 90 nodes at 150,000 a second fell from 4 s to about 10 ms.
That left open how many leaders there should be, how the disks then fill evenly, and what a move costs the clients.

[The architecture](../docs/design/load.md#placement) says what was built. Since [bug 66](bugs/66-all-edges-in-one-group.md), no two machines gather more than a third of the load. The figures here are from before that.

## The choices

**A ranking that every leader computes, and no planner.** A planner in the roster's group would converge too, but edges could then not leave a failing
group while the roster was down. Having each light leader offer its edges to the fullest that fits would send them all to the same one, and move each edge several times. Both were rejected on
paper. With the ranking, 36 real nodes moved 193 edges in the third second of a load, and then had two leaders.

**A fixed rate says when to stop gathering, and queueing delay can only lower it.** We first meant to go by delay alone. But when edges are spread too thinly, delay
is high everywhere, and the cure is *fewer* leaders. The gain from batching levels off at a rate that depends more on the protocol than on the hardware, so that
is a constant: 24,000 a second, which is what the review's six leaders had. We tried no other value. Delay counts against a machine only while few others have any.

**Edges move on by fullness, and no sooner than a stay.** A timer would move them for nothing in a cluster that holds a month of data. Cold data is not copied to even
out what one stay can deposit, or the busy leaders would be copying all the time.

**The coming route is an ordinary route.** It needs no new field, and an old client learns it too. In the simulator, eight clients of four edges were
forwarded 32 times in 40 s with it, and 228 times without.

## Measured

One box of 32 cores with one disk, 16-byte values, built without link-time optimisation. Each line is one run. The 90 nodes had 20 cores, 15 million records and 2,700 scanners.

| 90 nodes | Offered | Served | Failed | p99 of the first and the next 10 s, ms | Hops | Handoffs in each 5 s |
|---|---|---|---|---|---|---|
| Spread evenly (`e62b63f`) | 150,000 | 144,768 | 89,793 | 2,523; 5,014 | 1.08 | 314, 592, 590, 473 |
| Gathered | 150,000 | all | 0 | 522; **5.9** | 1.06 | 260, 77, 33, 23 |
| Gathered | 150,000 | 149,977 | 353 | 324; **9.2** | 1.06 | 244, 59, 39, 22 |
| The same cluster, busiest leader killed after 5 s | 150,000 | all | 0 | 35; 8.5, with a stall of 328 | 1.07 | |
| Gathered | 250,000 | 239,627 | 133,480 | timeouts; 2,884 | 1.06 | 339, 126, 61, 172 |
| Gathered | 300,000 | 261,439 | 704,265 | timeouts | 1.06 | 95, 73, 62, 23 |

A load that begins on edges which a bulk load has left scattered is overloaded for its first three seconds, until gossip has shown who should gather. We did not
reach 500,000 a second: at 66 to 72 µs an operation the 20 cores were nearly full, and the generator was late too.

| Three nodes on 8 cores, p99 in ms | Before | After |
|---|---|---|
| 150,000 a second, 9,000 connections | 7.2, 7.6 | 6.4, 49 (the generator was 26 ms late) |
| 700,000 a second, pipelined | 6.8, 7.2 | 8.7, 15.7 (4 ms late) |

A second series ran on `aaea448`, which has the three changes for 300 machines that are described below, and half an hour of other work.

| 90 nodes | Offered | Failed | p99 of each 10 s, ms | Hops | Handoffs in each 5 s |
|---|---|---|---|---|---|
| Gathered, 50 s | 150,000 | 25,466 | timeouts; 6.5; 5.9; 5.8; **1,917** | 1.06 | 254, 111, 67, 35, 26, 20, 14, 17, 8, 12 |
| Gathered | 150,000 | 0 | 356; 11.8 | 1.06 | 211, 106, 50, 25 |
| The same cluster, busiest leader killed after 5 s | 150,000 | 0 | 18, with a stall of 174 | 1.07 | |
| Gathered | 200,000 | 33,247 | timeouts; 40 | 1.06 | 280, 79, 40, 26 |

So 10 ms at 150,000 a second is reached in most windows, and not in all. We do not know what caused the last window of the long run. Nor have we sorted the handoffs that
trail off by kind. We suspect interior nodes that follow their edges, once each.

On three nodes, 150,000 a second had a p99 of 7.0 to 7.7 ms, against 6.8 to 7.4 before. But 700,000 pipelined had 9.5, 11.0 and 57 ms, against 6.7, 6.7 and 8.6, and made more handoffs. All three
leaders counted as flooded, and so acted at once on every passing difference between them. They now wait a second unless one has four times another's load. That change has not been measured on the quiet machine.

**Disks.** `cluster/load/placement/tests.rs` runs the real decisions for 300 machines on 40 hosts, at 500,000 requests a second, with no cold data moved.

| Retention | Run for | The fullest disk over the mean, at its worst | Edges moved a second |
|---|---|---|---|
| A week | 30 days, in steps of 10 minutes | 1.08 | 0.03 |
| Eight hours, or 4 billion records | A day, in steps of 30 s | 1.17 | 0.40 |

That model leaves out the interior nodes, each of which follows its edge with one more handoff. The coarse steps of the month allow fewer moves than real leaders could make.

## What went wrong

- **The first handicaps were earned by the even spread itself.** In the three seconds before gathering, about half of the machines were congested, and the busiest took
  that for its own weakness. Now no more than a quarter of the others may be.
- **On 300 real machines the handicaps ran away.** A read round of 4 ms over twice the quickest counted as queueing, and that is usual between virtual machines. The busiest edge
  also passed its handicap on to each machine that it visited. There were 28 leaders, and 4 to 11 handoffs a second. The margin is now 15 ms over three times the quickest, and an
  edge that is too much for any machine passes nothing on. Eight idle seconds between two loads also gathered all the edges, so a lull must now last for 30 s. These three
  changes have been tried only in the simulator and on one box.
- **One group had every edge of 300 machines**, under the light load of `disaster.rs`, and lost its majority. Nothing was served. Hence one leader for each 50 machines.
- **The mean fullness of a group hid a full member.** Where zones differ in size, groups overlap, and the month ended with a disk at 1.41 times the mean. Edges now go by the fullest member.
- **A leader's two groups both gathered**, and the lighter then moved on as if it were crowded. Leaders now agree on one by its number.
- **Each group kept its busiest edge**, so two hot edges on one machine stayed there for good.
- **A young cluster left most machines empty** while its load lasted. Filling them to a quarter of the mean then made handoffs without end. They now get one run.

## Not done

- A failure stalls all the depots of a leader, and in a small cluster that may be all of them.
- Delay is measured on reads. A load of nothing but writes is judged by its rate and by the thread's busy time.
- When a hot edge moves on in a cluster that has no idle machine, its next leader is too busy for a second or two, until it has passed on its own edges.
- An edge with fewer than about five writes a second is found only by chance, and may stay where it is.
- A follower that serves a read does not announce the coming route.
