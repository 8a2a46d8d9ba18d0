# Grey failures

A leader that lost 1 to 5% of its packets kept its load, and `status` said that all was well. One whose link was thin got the load back at the end of each probation.
The [judge](slow-machines.md) goes by round trips, and neither fault shows in those: few heartbeats are among the lost packets, and an idle link is never thin.

| Mechanism | What it settles |
|---|---|
| The two ends of each link exchange what TCP has sent and resent (`TCP_INFO`). A sequential test tells 1% from 0.1%, and a second one whether the judge's other links are sound (`cluster/health/loss.rs`) | Loss. The verdict goes by segments and not by time, so it stands while the link is idle |
| A term of probation ends with an exam: ballast goes to a peer and back, the same goes between two peers, and the log syncs empty records (`cluster/health/exam.rs`) | A thin link or a slow disk that looks sound at rest |
| While two peers' disks are slow too, a machine goes by averages over five seconds (`cluster/health/disk.rs`) | [Bug 544](bug-544-probation-on-a-shared-disk.md) |

The first two need format 10.

## Measurements

Three real nodes in network namespaces, with 64 scanners at 1,000 operations a second. The router drops the busiest node's packets both ways. Each row is one run of 55 s.

| Loss | Its leads moved after | Afterwards |
|---|---|---|
| 1%, twice | 3.9 s | It led nothing to the end, and `status` named the cause. The slowest request took 11 ms |
| 3% | 3.9 s | It led nothing to the end, and `status` named the cause |
| 1% on all three | No probation | |

With 512 scanners at 5,000 a second, a link that was cut to 10 Mbit/s lost its leads after 0.9 s, and failed every exam. No request failed, and after the first stall of 1.4 s the slowest request took 53 ms.

`slow_machines.rs` in the simulator has these cases for 3 and 9 machines, and the random seeds mix lossy and thin links with the other faults.

## What is left

A thin link is found only once it delays heartbeats by 20 ms. If the narrow place is the machine's own interface, Linux keeps that queue short. With only 64 scanners in that run, the round trip was 8 ms, nobody was accused, and half the requests were shed.
