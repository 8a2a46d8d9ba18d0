# Grey failures

A leader that lost 1 to 5% of its packets kept its load, and `status` said that all was well. One whose link was thin got the load back at the end of each probation.
The [judge](slow-machines.md) goes by round trips, and neither fault shows in those: few heartbeats are among the lost packets, and an idle link is never thin.

| Mechanism | What it settles |
|---|---|
| The two ends of each link exchange what TCP has sent and resent (`TCP_INFO`). A sequential test tells 1% from 0.1%, and a second one whether the judge's other links are sound (`cluster/health/loss.rs`) | Loss. The verdict goes by segments and not by time, so it stands while the link is idle |
| A term of probation ends with an exam: ballast goes to a peer and back, the same goes between two peers, and the log syncs empty records (`cluster/health/exam.rs`) | A thin link or a slow disk that looks sound at rest |
| While two peers' disks are slow too, a machine goes by averages over five seconds (`cluster/health/disk.rs`) | [Bug 544](bugs/544-probation-on-a-shared-disk.md) |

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

## A thin link with few scanners

The judge found a thin link only once it delayed heartbeats by 20 ms. If the narrow place is the machine's own interface, Linux keeps that queue short. With 64 scanners and 10 Mbit/s, the round trip was 8 ms, nobody was accused, and over half the requests were shed.

Lowering the margin would accuse busy machines. So a machine whose round trips to *all* peers have doubled for a second takes the exam at once, and needs four late rounds in a row to fail it (`cluster/health/suspicion.rs`). The exam's reference passes through the machine too, so its own stalls cancel out.
We first spared machines whose threads were busy. That passed in the simulator and missed the real case, where the thread was 70 to 80% busy with tiny turns. It now allows for three of its typical turns.

On three real nodes, with that load and a development build, the leads moved after 2.9 s and no request failed. Before, they had not moved after 28 s, and 2,700 requests of 5,000 a second were shed. With all three links as thin, nobody was put on probation. Each is one run.

## Company that excused too much

A seed found a leader whose store hung while its peers' syncs took 8 to 15 ms. Those count as slow company, so it was excused for five seconds, in which it refused every write and kept its lead. No company now excuses a delay of a second that is twenty times its own.

## What is left

A machine that waits for its cores does not suspect its link. Nor does one whose link has been full ever since it started.
