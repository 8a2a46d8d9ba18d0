# What a return costs

At 60% of the peak, the return of a killed machine stalled requests for 0.4 to 1.5 s, and its death for a tenth of that. With an empty disk it failed some.
We had expected the copy to be the cause. Timing each node's turns and counting its reads showed that most of it was reads in the wrong place.

| Cause | Change |
|---|---|
| Clients shared a busy leader's reads with the returning node, which accepts connections and then replays its log in one turn of 130 to 340 ms | After any trouble, a follower gets a group's reads only once it has served a *trial*, which is a lookup that nobody waits for |
| While it was behind, it forwarded those reads, at three times the cost to the leader | It says so in its answers, and the client goes back to trials |
| During an election, followers forwarded all the reads that they held | They keep them for up to 500 ms, and the winner serves its own |
| It applied all that it had missed in one turn, and could be handed a lead before that | It applies a bounded amount in each turn, and a lead goes only to a member that has applied its log |
| Five seconds outran the 8 MiB of log, so every group was copied | A leader keeps up to 128 MiB, and goes back to 8 once that has not been enough |
| The throttle measured the usual wait in the backlog after the failure, and then took 45% of the survivors' time | Whatever is copied while requests queue is paid for at the least rate |
| The dead machine's groups fall unevenly on the survivors | A client that sees a backlog of 10 to 100 ms at a leader, and less than half of it at a follower, reads from the follower |

## Measurements

`tools/measure/failover` with three nodes of one core each on a quiet computer, and pipelined clients at 60% of the peak. The busiest node is away for 5 s. Each pair is one run's slowest request in milliseconds, while the node was away and after its return.
The aims were 100 ms for a kill and 500 for a freeze or a cut. The computer's speed varies by a fifth between runs.

| Depots | Fault | `62ea5b78` | Now, at 381,000/s or with one depot 269,000 | Earlier builds, at 325,000/s |
|---|---|---|---|---|
| 200 | Kill | 58/716, 83/1,501, 143/1,254 | **101/146**, 66/**385** | 49/**162**, 77/51, 91/66 |
| 200 | Kill, with an empty disk | 64/3,385; 107/4,908, and 344,000 failed | **101/3,132** | 55/**312** |
| 200 | Kill for 270 s | Not run | **20 million of 116 were shed** | |
| 200 | Kill of a zone of six nodes, at 705,000/s | 197/1,048 at 640,000 | **192/358** | |
| 200 | Freeze | 272/202 | 240/239 | 222/393 |
| 200 | Cut | 274/163 | 231/99 | |
| 1 | Kill | 46/434 | 44/53 | |
| 1 | Kill, with an empty disk | 33/111, after 15 s | 28/45 | |
| 1 | Freeze | 241/54 | 261/42 | |
| 1 | Cut | Not run | 261/42 | |

No other request failed. The earlier builds went round backlogs of any length, and without going round any, kills with 200 depots stalled for 0.3 to 2.4 s.
Side by side, the peaks were 511, 557 and 636 thousand a second against 543, 586 and 624 for `62ea5b78`, and with one depot 447 against 449.

## Copies that give way

A long absence still shed requests. We ran the same load with no fault, and read each node's threads and counters every second.
The computer was quiet and kept its files in memory, and five clusters ran on it at once. With no fault at all, the slowest request of 5 s took 22 to 78 ms at 60% of the peak, and up to 179 in a long run.

| Cause | Change |
|---|---|
| The survivors' capacity falls as the records outgrow the cache. After 150 s they had 1 to 3% of their time left, and a copy at 40 MiB/s takes about 12% | While requests queue, a copy gets 5 MiB/s. It gets 40 again if its passes stop shrinking, or if 30 s of giving way have not ended the backlog |
| All six groups were copied at once, so the returned node relieved nobody until the end | Live nodes are sent whenever the throttle is free, in the order of the groups. No message changed |
| A follower read a cold leaf from its disk, and forwarded the request all the same: 11,700 a second after a copy | It waits up to 50 ms for its page |
| The returned node passed its trials for one group while it worked off the others' logs in turns of 50 to 110 ms | All its answers say that it lags while any replica is 256 entries behind and advancing |
| A group counted as sound once its member answered, so the planner began to spread edges between two full survivors | A member that needs a copy does not count |
| No lead moved while most leaders were congested, which they stayed because the returned node led nothing. It still led nothing 70 s after it was whole | A lead may go home even then |

These are three nodes of one core and 200 depots, in builds without link-time optimisation, and run in turns. The slowest requests are in milliseconds.

| Case | Before | Now |
|---|---|---|
| A kill, and a return after 5 s, at 305,000/s (60% of the best peak). Eight runs, while away | 18 to 98 | 35 to 62 |
| The same, after the return | 56, 79, 85, 98, **165, 190, 436, 635** | 52, 85, 86, **101, 114, 119, 125, 125**. Four more runs had 51, 76, **124 and 314** |
| With an empty disk, after the return | 28, 33, 75, 92, **126, 130, 151, 206**; whole after 2 to 5 s | 59, 73, 91, **101, 131, 163, 238, 274**; whole after 3 to 8 s, and three times not within 10 |
| Away for 200 s at 254,000/s (50%) | Not run | None failed. **796** while away and **518** afterwards. It led again within 45 s, and was whole after 75 |
| Away for 180 s at 270,000/s | 1.7 million were shed, and it was whole after 50 s | With the first four changes alone, 0.75 million were shed, and it was not whole after 130 s |
| Away for 160 s at 305,000/s | Not run | **3,328** while away. None failed in the first minute after the return, and then **1.3 million were shed** |

No other request failed. The stall of 3.1 s with an empty disk did not come back with either build, on this computer. So giving way makes a short copy longer and no gentler, and helps only where the survivors have little to spare.
With the first four changes alone, eight returns after a kill had 32 to 442 ms, against 43 to 206, so those four did not help that case.

## Room for the loss of a zone

A thread is 98% busy at a fifth of its peak, so each machine fits a line to its turns' lengths against their work, and reports the share that the slope accounts for.

| Load, % of the best peak | 20 | 40 | 60 | 70 | 80 | 95 |
|---|---|---|---|---|---|---|
| Mean utilization of three nodes, % | 50 | 63 | 78 | 83 | 88 | 94 |

It overstates a light load, because small batches also cost more for each request. We had meant to warn when the sum, divided among the survivors, passed 90%, which would have been at a third of the peak.
But survivors already do a follower's part of the work. Two nodes carried 50 to 75% of three's fresh peak for 16 s with no failure, and once stalled for 1.7 s at 70%. So `status` warns above a mean of 82%, which is about 70% of the peak.
That constant rests on one kind of computer, with one core for each node and pipelined clients.

## What is left

[Later work](collapse.md) found why a return did not end the shedding, and changed when a copy gives way.

- **The planner moves edges between leaders that are all full.** In both runs that shed, the spells of shedding were those with 26 to 195 handoffs in 10 s, and nothing was shed in the spells with a few. One survivor then had 231,000 requests a second and the other 90,000.
  We do not know which began first. One seed of [bug 503](bugs/503-requests-fail-after-a-host-fails.md) has shown the same in the simulator.
- **A return after a kill still passes 100 ms in most runs.** Catching up from the log does not give way, and a node with one core shares it with its checkpoints.
- **A copy of leaves that are not sealed reads them one by one,** at about 10,000 pages a second for 40 MiB/s. Sending stored pages as they are would make every margin larger.
- **The refusals in a drain with segments** were not reproduced. One drain of four nodes with 46 segments, at 5,000 operations a second, refused nothing.

## What lost

- **A follower that is behind answers `BUSY`.** Clients that are written from the protocol's description rely on `any_replica` being answered.
- **A trial before every follower's first read.** A single burst is over before the trial is.
- **Going round a backlog of any length.** At ten times the peak the simulator's goodput rose by 70%, but its p99 went from 290 to 710 ms.
- **A least rate of 10 MiB/s in a backlog.** At 387,000 operations a second the member never caught up.
- **Catching up in appends of 512 KiB.** The stall grew to 1.6 s. They have 32 KiB.
