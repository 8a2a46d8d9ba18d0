# Bug 92: the simulator demanded that an overloaded cluster refuse nothing

Status: fixed. The fault was in the simulator's check, and not in the store.

## How it showed

Seeds 76002095 and 76002903 failed with "a healthy leaf gave ... Overloaded: the group's leader has more work than it can queue". In each, one machine's disk had been made faulty,
and a new client's put was refused by a leader whose disk was sound. Both plans have keys of 1,024 bytes, syncs of 8 ms, and a `backlog_bytes` of 40,000. The real limit is at least 32 MiB.

## Cause

The plans overload their clusters. A leaf holds two or three records, so there are many splits, posts and moves, and each logs keys of a kilobyte. The sound machines took checkpoints back to back, about one in 17 ms,
and their logs still often got more than 100 kB ahead. The backlog cleared and came back many times, and most puts were served throughout. The faulty disk is not the cause: 82 and 114 of the workload's operations had been refused in the same way before that fault,
and the second plan has no mischief at all.

A clean refusal is what D27 promises in that state. But `Probe::demand_service` took every refusal for a failure, on the assumption that no workload overloads its cluster.

## Fix

The simulated disk now records when it is *overrun*: it is sound, and either more than `backlog_bytes` of log wait for a checkpoint that it is writing, or more than half as much wait for a sync. That takes no word from the machine.
A probe may be refused only if all of these hold:

- The plan has long keys.
- It is a put, and the refusal is `Overloaded`.
- The disk of the leaf's leader was overrun for more than half of the time that the put took. In the two seeds it was 69%, and 89% twice.
- Once the workload has paused for 1.5 s, the leaf takes a put, with the fault still in place.

With the real limit no disk counts as overrun. No plan, limit or workload has changed, and a run in which no probe is refused does exactly what it did.

## Test

Both seeds are in `failed-seeds.txt`. Three tests in `crates/sim/src/seed/probe.rs` show that the check still fails a refusal by a leader whose disk keeps up, a refusal that is due to a faulty disk, and a backlog that outlasts the workload.
A fourth shows that an overrun disk excuses nothing where the keys are short.

We also planted two bugs: a leader that refuses a write whenever another is pending, and one that refuses at an eighth of its limit. On the plans with the small limit among the first 290 seeds for one bug and 377 for the other,
the old and the new check failed the same seeds with the same messages. For each bug, five of those failures came from this check.

## Cost

None to the store. Where the keys are long, the check cannot tell whether the store logs more than it needs to. `Probe::demand_split` still accepts no refusal, so such a plan may yet fail there.
