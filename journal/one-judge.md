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

With the excuse, and before [the windows](windows.md), none of the 100 seeds of [bug 73's test](bug-73-large-clusters.md#a-host-with-several-machines) failed a request. With the planner alone one still did.

Seeds 76002903 and 10579 had raised false alarms under other changes. Both passed before these, so they show nothing about them.

## What it costs, and what is left

- A network delay of under 60 ms goes unnoticed at a busy leader. One of 100 ms is still convicted within two seconds.
- An elder of the overlay is given 160 ms to answer, and not 100.
- A machine under a quota that its own load exhausts runs for little of the time, and still counts as slow.
- **Silence is timed in one place, but not by one timer.** Searches, the cache of leaders and follower reads keep deadlines of their own for an answer, each with the detector's slack added. The heartbeat's seven flags about the disk are part of format 7, and were not merged.
