# Idle machines quiesce

## The problem

1,000 idle nodes took six cores. Each woke about 40 times a second, and [skipping the work after a wake-up](short-turns.md#idle-nodes-a-failure) gained nothing. Only fewer heartbeats would help, and those set how soon a failure is noticed.

## The options

| Design | Why not |
|---|---|
| A slower tick for idle machines | The first request after a failure would wait for three such ticks |
| Each heartbeat names the time of the next, and each timeout adds that | Elections, liveness, the judge and the check for twins would each need the addition, and a way to take it back |
| No heartbeats at all between idle replicas, as in CockroachDB | That relies on a separate service for liveness, and here the heartbeats are that service |
| **The clock of the failure detector runs slowly** | Chosen |

All those timeouts already count *running time*, which stands still while a process is overdue. A machine that has had nothing to do for three seconds, and whose groups and peers are well, lets that clock pass at a quarter of its pace, and says so in its heartbeats.
It ticks a quarter as often unless a mate's heartbeat has said otherwise. Any request ends that, and then its next heartbeat wakes its mates. The change needs one bit in the heartbeat, so it is off in format 7.

Relays, surveys, news of the roster and a pass of the scrub ask for the usual tick. An operator's `status` or a scrape of the metrics gets one tick, and leaves the machine quiescent.

## Figures

On a quiet 32-core EPYC, 1,000 empty nodes used 2.4 cores from the fourth to the ninth second after their start, while 152 leads were still going home. The median node used 0.19% of a core, and sent 8.4 envelopes a second.
After a bulk load they [went on moving data](crowded-box.md) for longer than we watched.

## What it costs

- A silent failure in an idle triple is noticed after up to 1.2 s, and not 0.3. If a request comes first, it is served within 0.6 s in the simulator (`sim/tests/sim/silence.rs`). A closed connection is noticed at once, as before.
- A write to an idle group that lost its majority within that time is left in doubt, and not refused.
- Gossip, and so the repair of a lost relay, is half as quick. The passes that look for leaves to merge or seal are four times as slow until they find some.

## What we got wrong

- The judge gathered its evidence in slow time too, so a hung disk in an idle triple kept its leads for over a second. A machine now stays awake while any peer is an outlier.
- A mate's last heartbeat was at first kept for a second of running time. A machine that was resumed then believed what it had heard before its pause.

## Replaced tests

`pages_beyond_one_for_each_leaf_count_toward_the_limit_until_they_are_released` waits 400 ms for an idle machine's next tick, and not 200. Its assertions are unchanged.
