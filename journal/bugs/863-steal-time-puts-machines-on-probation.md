# Bug 863: a hypervisor's stalls put sound machines on probation

Status: fixed in simulation

## How it showed

A run at full size found it. With no fault, two minutes of 300 nodes had 31 probations and 127 changes of leader. A tenth of their time was stolen, and a round trip of 2.5 ms had a p99 of 30.
Each term moves two leads away and later back, which accounts for nearly all of those changes. That run did not record the symptoms.

## Cause

A peer was an outlier from three times the median latency and 20 ms on, and was accused if that held for a fifth of the time. A spell of steal time does that to any host. The term then outlasts the spell, and the next spell is a relapse.

We built such hosts in the simulator: 36 machines on nine, with 6% stolen in stalls of 4 ms, and spells of about 5 s in which half is stolen. What happens depends steeply on the stalls of a spell, whose real length we do not know. These are three seeds of 75 s, with the elections of the last 60.

| The mean stall in a spell | Terms | Elections | With the fix |
|---|---|---|---|
| 15 ms | 0, 0, 0 | 0, 0, 0 | Not run |
| 30 ms | 18, 7, 16 | 38, 20, 37 | No term and no election |
| 50 ms | 31, 30, 25 | 111, 87, 97 | Not run |

The real cluster's rate would be two or three terms here.

## Fix

Heartbeats already carried each machine's steal time, for the planner. A judge now allows a peer 3 ms more for each percent of it. Nothing changes where no time is stolen, and no timer of elections has changed.

We did not build a margin that follows the usual worst round trip. It would also work where steal time is not reported, but a busy cluster's long turns would widen it, and hide a slow network.

## Cost

A machine in a spell keeps its leads. Its edges still leave it, by the planner. **The tail did not improve in the simulator:** the worst p99 of five seconds was 84, 71 and 52 ms before, and 124, 69 and 67 afterwards. There a change of leader costs no handshakes, while real scanners must all connect anew. We have not measured real hosts.
A machine that loses half of its time is not accused of a delay under 170 ms.

The handoffs remain. Most of the simulated ones are the planner's answer to the same spells.

## Test

`no_machine_serves_a_term_for_its_hypervisors_stalls` in `crates/sim/tests/sim/noisy_hosts.rs`. The test after it shows that 100 ms of delay still costs a machine its leads within 2 s.
