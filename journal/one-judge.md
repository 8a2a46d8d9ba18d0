# One judge of health

**The problem.** [Peers judged a machine](slow-machines.md) by the round trip of its heartbeats, and those wait for the machine's own turns. So the busiest leader went on probation, and then its successor.
On slowed nodes a step in the load caused up to 7 probations and 27 transfers with no fault. The judge also timed silence by clocks of its own, beside the failure detector's, and so did the overlay.

## What was done

- **The failure detector (`cluster/peers.rs`) alone says who is alive, for how long a machine has been silent, and how late it runs.** The judge, the count of its verdicts and the overlay all ask it.
- **Late and running is busy. Late and not running is slow.** A machine already names its worst recent delay in each envelope, and its share of running time in each heartbeat. While it runs for half of the time, it is excused three such delays:
  the turn before it reads a heartbeat, the one before the echo leaves, and the one before it learns of a sync. That needs no new field.
- **A verdict counts only if it comes with an echo.** A machine that has left a group stops its heartbeats before its former mates do, and they accused it. Draining 30 of 300 real nodes put 71 on probation.
  That run had the first two changes, and we do not know how many the earlier judge convicted.
- **A replica that is installing a snapshot is not out of touch** if it hears a mate that leads. It follows no new leader meanwhile, and `status` took that for a broken network.
- [A busy lead does not go home](one-planner.md#the-design).

| In `sim/tests/sim/slow_machines.rs` | Without its change | With it |
|---|---|---|
| A saturated leader whose turns take a tenth of a second, for 4 s | 3 probations and 8 elections | None |
| Three of 18 machines are drained | 2 probations | None |
| A link closes while a snapshot is installed | Out of touch | In touch |

With the excuse, and before [the windows](windows.md), none of the 100 seeds of [bug 73's test](bugs/73-large-clusters.md#a-host-with-several-machines) failed a request. With the planner alone one still did.

Seeds 76002903 and 10579 had raised false alarms under other changes. Both passed before these, so they show nothing about them.

## What it costs, and what is left

- A network delay of under 60 ms goes unnoticed at a busy leader. One of 100 ms is still convicted within two seconds.
- A machine under a quota that its own load exhausts runs for little of the time, and still counts as slow.
- The heartbeat's seven flags about the disk are part of format 7, and were not merged.

## Machines that send no heartbeats

Only mates pulse. For any other machine, eight callers each had a timer: searches (three constants), the overlay's elders, the surveyor, the giver of a handoff, a retiring group (twice), the check of the roster's edition, and the report of demand.
Each found out for one group at a time, so a dead machine cost a forwarder 100 ms for each group that it had led.

Now a caller only says that it *relies on* a machine. The detector pings that one if it has answered nothing for 50 ms, and calls it *unresponsive* after 50 ms more, with two round trips and the usual slack.
The cache of leaders then seeks the leader of any of its groups, and the overlay passes over it. A ping shares its envelope with the query, and the answer waits up to 10 ms to do the same. The eight timers are gone, and so is the acknowledgment of a demand.

Three deadlines remain, since they concern a lost message and not a silent machine: a search repeats its query after 400 ms, a handoff's stream probes, and a follower leaves its reads to the leader after 50 ms.
The restart check keeps its own choice of collectors.

**A test that holds by luck.** With the pings, `overload_does_not_feed_itself_on_slow_cores` failed, and without the acknowledgments it passed again. Neither is the cause. Of twelve seeds, two or three break its bounds with the pings or without,
when the planner moves 14 to 29 edges just as the overload begins.

### Replaced tests

Seed 76002095 took a new course, in which a leader's page store hung while a follower's sound disk was overrun by the workload. The leader rightly stayed, and refused a put as overload. The simulator excused such a refusal only if the
leader's own disk was sound and overrun. If that disk ails, it now looks at those of the other members, which every write then needs. **That is weaker** in this one case. The put must still be served once the workload pauses, while the fault lasts.
