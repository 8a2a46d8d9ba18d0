# Slow machines and faulty disks

## The problem

A machine judged only itself, and only its disk. An outside review measured what that missed:

| Fault | What happened |
|---|---|
| 100 ms is added to one machine's network | It kept its groups, and the median went from 4 to 205 ms |
| A machine freezes for 1 s in every 5 | It got its groups back each time: 48 elections and eight stalls |
| A second disk of three slows to 450 ms a sync | No leader for 2 to 20 s, so reads failed too |
| A disk hangs, or fails every read | It was never replaced. With failing reads it kept its leads, and 7 to 19% of cold lookups failed |

The signs were separate flags (`fit_to_lead`, `ailing`, `stopping`) with a fixed wait for each combination.

## The design

Peers compare each machine with the median of the others, a majority of them convicts it, and the result is one ordered `Condition`: fit, on probation, slow, faulty,
stopping. A leader hands over to a member in a better condition. [The manual](../docs/design/replication.md#slow-machines) has the steps. These are the choices.

- **Round trips ride on heartbeats.** Each echoes one that came the other way, with the time for which it was held. An immediate reply would have doubled an idle machine's packets.
- **The comparison is relative.** With a fixed limit in its place, machines were put on probation between regions 160 ms apart, and on disks that all take 60 ms.
- **A request's time in the queue is not a sign.** An overloaded leader has a queue too, and moving its lead would only move the overload. The kernel says how long the thread waited for a core, which
  a sound machine does not do however busy it is.
- **The accused keeps its own probation,** so there is one state and one term. The price is that a restart ends it.
- **A faulty disk needs no judge.** It counts as silence in the existing repair, unless most of the group is faulty too. A cluster that is full everywhere copies nothing.

## What failed

**One figure for everything.** The first version added the round trip, the wait for the disk, and 25 ms for each unit of waiting over running. On six nodes that share five cores, every
thread waited about as long as it ran. The limit for an outlier rose to 130 to 165 ms, and a node that was stopped for 80 ms in every 100 was never convicted: its p99 stayed at 79 ms.
The processor is now compared apart.

**Echoing the oldest heartbeat.** In the same run some round trips to that node read 5 ms. We put that down to heartbeats that arrived just before a pause, and so counted as held. The slowest one is echoed now.
We changed both things at once, and cannot say what each gave.

**Moving the leads is not enough.** With the delay, the leads moved, and yet 277 requests timed out and the slowest wait stayed at 5 s to the end of the run. Scanners
went on forwarding their requests through the machine to which they were connected. Responses now carry `on_probation`.

**Judging a disk by its average.** The average outlived a hang by two seconds, and `status` raised a false alarm. A machine is now accused only for what is waiting at the moment. The average is the
yardstick for the others, or else the machines with something to write would stand out where all disks are slow.

**The median does not see a crowd.** We expected that in overload all would be equally slow. But idle machines hardly wait for a core, so the busy ones stood out. With 45 nodes on three cores and 400,000
a second offered, three runs had 2, 3 and 4 convictions, and 8 to 10 leads moved. A judge now abstains while it sees a quarter of the machines starved. Two runs after that had none, though the handling of overload had also changed by then.

**A disk that fails reads could not prove its recovery** once it had been replaced and held no page. It now writes an empty page each second and reads it back.

**An election on slow disks is a chain of syncs.** With one term it still stopped reads for 2.2 to 4.0 s in four seeds, at 450 ms a sync. The answer to a pre-vote waited for the log although it promises
nothing. Without that wait it takes 1.9 to 3.5 s.

## Figures

In the simulator, with its cost model, six machines and 1,000 operations a second, the p99 is about 11 ms before the fault. It was normal again from the second second after the delay, and from the third after the loss
of 80% of the processor. The test demands it from the third to the fifteenth. With two slow disks of three the leader stays, and no read takes 10 ms.

On real processes, `tools/measure/load --nodes 6 --fail delay` (or `starve`, `throttle`, `flap`) strikes the busiest leader 3 s into 30,000 operations a second from 600 scanners. The nodes had five cores
of the development machine, whose other cores were compiling, so single slow seconds may be noise. *Normal after* runs to the end of the last second in which a busy group's p99 was over 10 ms. That p99 is timed from
when a request was sent, so it leaves out the backlog that a scanner then works off, which took up to a second more. No answer was wrong.

| Fault | Before this round, one run | Normal after, in s, every run | Failed requests | Longest wait |
|---|---|---|---|---|
| 100 ms of delay | Never normal; 138,649 failed | 0.9, 0.9, 0.9, 1.9, 1.9, 1.9, **7.9** | none | 1.5 s |
| One core, shared with four busy loops | Never normal; 86,564 failed | 0.9, 0.9, 0.9 | none | 1.8 s |
| Stopped for 80 ms in every 100 | Never normal; p99 of 84 ms | 0.9, 1.9, **9.9** | none | 0.2 s |
| Frozen for 1 s in every 5 | A stall at each freeze | 0.9, 1.9, **8.9** | none | 0.3 s, at the first freeze only |

In each of these runs one machine was convicted, once, and two leads moved. In the three bold ones, no request waited as long as 50 ms in the late second that was over the limit. A few scanners meet the slow
machine for the first time seconds later, and each pays 100 to 200 ms once.

**Seven earlier runs of the delay were worse.** Four had failed requests: 102, 359, 1,264 (with a timeout of 2 s) and 19,368. The tool then picked packets by their source port alone, which the kernel also gives to
other connections. That fits the run in which one scanner stayed slow for good. It may explain the others, but we did not prove it. The run with 19,368 failures, which had one election more, did not recur.

The outside review's reproductions of a hung and of an unreadable disk both pass: the first is replaced, and with the second no lookup fails.

Each of these changes, made on purpose, fails a test: no conviction, one accuser, a fixed limit, no abstention, no allowance for syncs, handing over with no prompt majority, no `on_probation`,
no repair of a faulty disk, repair when all are full, and no page to read back.

## What is left

- No figure here comes from a quiet machine, from peak load or from more than 45 nodes.
- With one machine of three dead there is only one judge, so a slow leader stays. The same holds in a cluster of two.
- A machine that is far from most of its peers for good is on probation for good.
- A leader whose own load fills its network link looks like one with a slow network, and would lose its leads. We did not measure that.
- A machine under a CPU quota looks well while it only follows. It gets its leads back after two minutes, and then after eight and thirty.
- A freeze of under about half a second can cost an election and is not enough for a conviction, unless such freezes fill a fifth of the time.
- The seeds draw slow, hung and full disks and pauses, but no delay of one machine's network.
