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

## What lost

- **A follower that is behind answers `BUSY`.** Clients that are written from the protocol's description rely on `any_replica` being answered.
- **A trial before every follower's first read.** A single burst is over before the trial is.
- **Going round a backlog of any length.** At ten times the peak the simulator's goodput rose by 70%, but its p99 went from 290 to 710 ms.
- **A least rate of 10 MiB/s in a backlog.** At 387,000 operations a second the member never caught up.
- **Catching up in appends of 512 KiB.** The stall grew to 1.6 s. They have 32 KiB.
