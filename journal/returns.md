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

## What is left

- **A long absence with many depots fails requests.** The stalls grew from the first half minute on, and did not end within 30 s of the return. The peak was that of a fresh store, and the run outgrew the cache of 1 GiB.
  So the two survivors probably lacked the capacity, but we ran no control without the kill.
- **An empty disk with many depots is no better than it was,** at the higher rate. Two survivors near their capacity pay about 2.3 ms for each megabyte that they send, and 40% of that is copying memory.
  The next steps are to send stored pages without assembling them, and to copy one group at a time, so that each finished group takes reads off the survivors.
- **The refusals in a drain with segments** were not reproduced. One drain of four nodes with 46 segments, at 5,000 operations a second, refused nothing.
- **`status` does not say when there is no room for the loss of a zone.** We wrote a note that went by the threads' busy time, and dropped it: they are 98 to 100% busy at every load from 20 to 80% of the peak, because their batches shrink.
  It needs the cost of a request apart from that of a turn, which could be fitted from the turns' lengths.

## What lost

- **A follower that is behind answers `BUSY`.** Clients that are written from the protocol's description rely on `any_replica` being answered.
- **A trial before every follower's first read.** A single burst is over before the trial is.
- **Going round a backlog of any length.** At ten times the peak the simulator's goodput rose by 70%, but its p99 went from 290 to 710 ms.
- **A least rate of 10 MiB/s in a backlog.** At 387,000 operations a second the member never caught up.
- **Catching up in appends of 512 KiB.** The stall grew to 1.6 s. They have 32 KiB.
