# Bug 546: too many requests are forwarded when right edges move

Status: open

**Found by** the simulator test `edges_move_on_to_fill_every_disk_and_clients_hear_of_it_first`, which passed at `1464a4c5`.

**How it showed.** Clients should hear of a handoff before they send to the old leader, so the test demands fewer than two forwards for each handoff, after 40 s and after 80 s. It counted 48 for 14 handoffs, among 80,000 requests.
Its own seed is 0. Six of eight other seeds miss the limit too. All nine meet the demands on the disks, the number of handoffs and the history.

| Seed | Forwards / handoffs after 40 s | After 80 s | Limit |
|---|---|---|---|
| 0 | 48 / 14 | 69 / 22 | missed |
| 1 | 54 / 23 | 54 / 37 | missed |
| 2 | 62 / 23 | 78 / 38 | missed |
| 3 | 49 / 19 | 90 / 34 | missed |
| 4 | 33 / 21 | 41 / 28 | met |
| 5 | 39 / 19 | 60 / 28 | missed |
| 6 | 60 / 21 | 88 / 35 | missed |
| 7 | 51 / 21 | 67 / 37 | missed |
| 8 | 25 / 21 | 25 / 34 | met |

**Cause.** It is not known. The router's changes in `f5d6f314` ([bug 503](bug-503-requests-fail-after-a-host-fails.md)) may have added forwards, or seed 0 may have passed by luck until its timing shifted.
The same seeds at `1464a4c5` would tell which. They have not been run there.

**Fix.** None has been tried.

**Tests.** `known_546_clients_hear_first_that_edges_move_on` has the demand on forwards, with the same seed, workload and limit, and is marked as expected to fail. `edges_move_on_to_fill_every_disk` keeps the other demands.
Until the bug is fixed, neither would notice a further rise in forwards.
