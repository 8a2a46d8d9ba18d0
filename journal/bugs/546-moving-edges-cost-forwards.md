# Bug 546: too many requests are forwarded when right edges move

Status: fixed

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

**Cause.** A trace of seed 0 showed that clients did hear of each move in time, and that all forwards came with three moves to a leader that they had not used.
A client's first write there had a deadline by another machine's clock. The leader could not restate that, and refused the write with a stamp of its own.
The client then passed the leader over, as after any failure, and sent a `Locate` and the write through another machine. That made up to four extra hops for each client.

We had suspected the router's changes in `f5d6f314` ([bug 503](503-requests-fail-after-a-host-fails.md)), which have no part in this.

**Fix.** If an operation's first failure is such a refusal, it is sent to the same machine again (`Operation::fail`). After a second failure it moves on as before.

Seed 0 now has 16 extra hops for 16 handoffs after 40 s, and 29 for 23 after 80 s. Seeds 0 to 15 all meet the limit, the worst with 27 for 16.
The refused attempt still costs one hop. A ping cannot fetch the stamp ahead of the move, since a pong has none.

**Test.** `edges_move_on_to_fill_every_disk_and_clients_hear_of_it_first` is back as it was when it failed, with the same seed, workload and limit.
