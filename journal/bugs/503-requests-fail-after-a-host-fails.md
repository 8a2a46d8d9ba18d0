# Bug 503: when a host of a busy cluster fails, requests can fail although the survivors can carry the load

Status: partly fixed

**Found by** giving the test of [bug 73](73-large-clusters.md) its hundred seeds back. It had been cut to eight, which pass. Seeds 36, 38, 45, 48, 90, 109, 111 and 117 failed from 2 to 574 requests, all within 12 s of the fault. Every run recovered.

## Causes

We traced every attempt of seeds 36 and 90, the two that failed by then. In both, handoffs had just stalled requests for about two seconds, and then the busiest group had no leader for 2.4 to 3 s, where most others took under one.
Followers wait for eight times a leader's worst recent delay, up to 3 s. That leaves 2 s of a timeout of 5 to work off the backlog, and four things wasted them.

1. **Clients stopped asking who leads.** A probe ran out of time after 2 s, and the next came with the next round of questions, up to 2 s later. Some clients were still sending to the dead machine 1.5 s after the election.
2. **Probes waited for the retry budget,** behind hundreds of overdue requests that were being repeated to the dead machine.
3. **The oldest requests were overtaken.** The backlog overflowed the new leader's queue. What it refused then waited for the budget, while new requests were served.
4. **Forwarded requests swamp the new leader.** They pass no queue, and their searches end after 1.2 s even if the query has only just gone out. Probes wait behind them. This is not fixed.

## Fix

A probe that runs out of time is followed by another at once, and a probe does not queue behind other retries. Once a leader has stopped refusing, each of its successes pays for the retry of the oldest request that it refused, if that has used half of its time.
All of this is in the router, which Rust clients and proxies share. No format or message changed. The cost is a few more probes while a leader is silent.

These figures are from before the condition of half the time was added. In the first row, the followers of a leader that had run late were made to wait at least 2.4 s.

| | Before | 1 and 2 fixed | 1 to 3 fixed |
|---|---|---|---|
| Failed requests of seeds 25 to 32, with long elections | 3,480 | 187 | 47, with all probes free |
| Seeds of 25 to 124 whose slowest answer took over 4 s | 10 | | 3 |
| Those with failures | 2 | | 2 |

**So the share of seeds that fail has not been shown to fall.** With the final fix and other changes to the protocol, four of the hundred fail, with 2 to 400 requests each.

## What else was tried

- **Passing room to a refused request of any age** made more retries in a lasting overload. `no_edge_moves_for_safety_while_the_cores_are_nearly_full` failed with 1.207 hops.
- **Letting a search outlive its 1.2 s while its query is with the leader** took seeds 36 and 90 from 8 and 415 failures to none and 29. It is the best lead. It is left out because clients' timers assume that bound, and we had not checked them.
- **A slack of at most 0.9 s and twice the delay** gave 2 and 894 failures, and with the longer searches none and 7.
- **Holding requests back until a scout succeeds,** and **retrying at the leader in place of another machine,** made no clear difference.

## Tests

Each of these, in `crates/core/src/client/tests/probing.rs`, fails without its part of the fix:
`a_probe_that_runs_out_of_time_is_followed_by_another`, `a_busy_client_finds_the_new_leader_as_soon_as_a_long_election_is_over` and `old_requests_that_a_new_leader_turned_away_take_the_room_of_those_that_it_serves`.

`known_503_*` in `crates/sim/tests/sim/host_failure.rs` is expected to fail. It has 40 more seeds, in which the host slows to a quarter for 2 s before it dies.

## A late process and a dead computer

What was left was mostly the wait of up to 3 s for a leader that had run late. But a kernel acknowledges packets however late its process runs. So once such a leader has been silent for 450 ms, and TCP has had to send it something again in vain, its slack no longer counts.
A process that is only paused keeps it. The cost is that a virtual machine which is stalled as a whole for that long loses its leads, as one that had been punctual already did.

| | Before | Now |
|---|---|---|
| Of the first 100 seeds, those with failed requests | 4, with 2 to 641 | 1, with 236 |
| Of those that slow down first | All of 8, with 818 to 2,394 | 10 of 40, with 1 to 106 |

Two slightly earlier builds had one of the hundred and none. In the first of those, seed 100 failed 471 requests from 12 s after the fault on, while the planner [moved edges between full leaders](../returns.md#what-is-left). We have not traced what still fails.
`a_leader_that_has_run_late_is_replaced_within_a_second_of_losing_its_host` tests the rule in the simulator. We have not timed it on real machines.
