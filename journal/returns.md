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

`tools/measure-failover` with three nodes of one core each on a quiet computer, and pipelined clients at 60% of the peak. The busiest node is away for 5 s. Each pair is one run's slowest request in milliseconds, while the node was away and after its return.
The aims were 100 ms for a kill and 500 for a freeze or a cut. The computer's speed varies by a fifth between runs.

| Depots | Fault | `62ea5b78` | Since |
|---|---|---|---|
| 200 | Kill | 58/716, 83/1,501, 143/1,254 | 49/**162**, 77/51, 91/66 |
| 200 | Kill, with an empty disk | 107/4,908, and 344,000 failed | 55/**312** |
| 200 | Freeze | 272/202 | 222/393 |
| 1 | Kill | 46/434 | 52/33 |
| 1 | Kill for 15 s, with an empty disk | 33/111 | 42/50 |
| 1 | Freeze | 241/54 | 239/35 |

No request failed in the last column. Its runs with 200 depots went round backlogs of any length, and those with one depot are from before the last change of the first table.
Without that change, kills with 200 depots stalled for 0.3 to 2.4 s.

## What is left

- **An empty disk costs up to 300 ms with many depots.** Two survivors at 90% of their capacity pay about 2.3 ms for each megabyte that they send, and 40% of that is copying memory. The next step is to send stored pages without assembling them.
- **`status` does not say when there is no room for the loss of a zone.** We wrote a note that went by the threads' busy time, and dropped it: they are 98 to 100% busy at every load from 20 to 80% of the peak, because their batches shrink.
  It needs the cost of a request apart from that of a turn, which could be fitted from the turns' lengths.

## What lost

- **A follower that is behind answers `BUSY`.** Clients that are written from the protocol's description rely on `any_replica` being answered.
- **A trial before every follower's first read.** A single burst is over before the trial is.
- **Going round a backlog of any length.** At ten times the peak the simulator's goodput rose by 70%, but its p99 went from 290 to 710 ms.
- **A least rate of 10 MiB/s in a backlog.** At 387,000 operations a second the member never caught up.
- **Catching up in appends of 512 KiB.** The stall grew to 1.6 s. They have 32 KiB.
