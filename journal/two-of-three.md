# Two sound disks of three

**The problem.** After a reboot a replica needed a report from every other voter, because a disk cannot tell that it is an old copy. So with one
member down, even a clean reboot of a second stopped the group until an operator vouched. An outside review met this on separate machines, once
without meaning to. The brief promises that two of three serve, and we did not want to buy that by believing old disks.

[The manual](../docs/design/identity.md#proving-a-disk) says what was built and what it covers. This file has the options.

## A token for a clean stop

A flag on the disk that says "stopped cleanly" proves nothing, since a stopped machine is just what operators copy. Something outside the disk has to
remember whether the machine has run since. The options were argued first. Those with a name were then put in the model, which refuted each.

| Option | Outcome |
|---|---|
| Both peers hold the token, so that either may die | Unsafe (`TwoHolders`). The machine returns with one peer, writes, is restored, and returns with the other |
| The holder saves the token, and spends it in memory | Unsafe (`HolderSavesToken`). Spending it durably would mend that, but the holder's own disk may be a copy too |
| **The holder keeps it in memory only** | Chosen. Forgetting is durable for free. A restart of the holder loses the proof, which is safe |
| A machine that was not rebooted goes on by its mark, as before | Unsafe (`MarkIgnoresToken`). The token stays unspent while the disk moves on |
| Leave a token at every clean stop | Safe, and not chosen: see below |
| Put the token in the group's log | Of no use. Spending it takes a majority, which is what is missing |

The fourth row was the surprise. A token is not an extra proof beside the mark, but a choice of the one peer without which the machine will not
return. If every clean stop left one, then a crash of the holder during an ordinary restart would stop a group that serves today. In exchange, a crash
of the other peer during a reboot would be survived. We did not want to trade one outage for another, so a token is left only if a voter is
already down or stopping.

That leaves the order in which A stops first and C goes down afterwards. If C crashes, no design covers it for either choice of C: the survivor
cannot tell "C is dead" from "I am cut off, and A has been back with C". If C is stopped cleanly, its own token binds it to the holder, so the holder can
give C's last report to A. That cost one message. It [no longer proves a machine that has rebooted](bugs/05-restored-image.md#an-image-that-only-the-holder-knew-of), which may be an image.

For a stop of the whole cluster we considered tokens that the machines hold for each other on their disks. They would be right about one restored disk,
and silently wrong about two, which is what restoring a cold backup of the cluster gives. Today that case is refused, and it stays so.

## A watermark on another disk

The cost is a second sync before each acknowledgment.

| Option | Outcome |
|---|---|
| Sync the log and the watermark side by side | Unsafe (`SyncsSideBySide`). A power cut can leave the log one write behind. Accepting that also accepts a copy that lacks an acknowledged write, and refusing it loses the proof in just the case that it is for |
| Side by side, with the write itself copied into the watermark | Safe by argument, and not built. It sends every byte to both disks |
| One after the other, on the log's thread | Not built. The log would stand idle during the second sync |
| **One after the other, on two threads** | Chosen. A write waits for two syncs, but the log syncs the next frame meanwhile, and one sync of the watermark covers all the frames that wait |

The file is written in place, one sector at a time and past the cache, so its sync has no metadata to save. It has two slots, so that a torn write
does not cost the proof.

A replica prefers the voters' reports, and relies on its watermark only two seconds after a majority has answered. An image of a whole machine is
therefore still caught whenever all members are up (`rule9-watermark-yields-to-reports`). The mark needed a second list for those two seconds, or a
second power cut within them would have lost the proof.

### What it costs

We measured `7d11ddc` with `tools/measure/load` on a 32-core AMD EPYC machine that ran nothing else: three nodes on 8 cores, three runs of 4 to 8 s each.
**The machine had one disk, so the watermarks shared it with the data.** A second device may do better. Times are in ms, for the slowest kind of operation.

| Load | Watermarks | Median | p99 | CPU for an operation, µs |
|---|---|---|---|---|
| 2,000 a second, 256 clients | no | 1.2, 1.2, 1.2 | 2.5, 2.4, 2.5 | 483, 498, 491 |
| | yes | 1.6, 1.8, 1.3 | 3.4, 4.8, 2.2 | 545, 605, 486 |
| 150,000 a second, 9,000 clients | no | 4.1, 4.3, 4.2 | 6.6, 7.3, 7.4 | 30.0, 31.9, 30.2 |
| | yes | 4.9, 5.2, 4.6 | 7.9, **21.5**, 8.9 | 33.0, 34.9, 30.5 |
| 700,000 a second, pipelined | no | 3.5, 4.1, 3.6 | 6.4, 7.5, 6.7 | 7.6, 8.0, 7.7 |
| | yes | 5.1, 5.5, 4.9 | 9.0, 9.9, 9.0 | 8.3, 8.3, 8.1 |

So a watermark adds 0.1 to 1.6 ms to the median, and up to a fifth to the CPU, less under load. It also writes about 4 MB a second more on a busy node, always to the
same two sectors. We did not find the cause of the one run with a p99 of 21.5 ms, which had a stall of 132 ms.

## What was checked

| Model, with 3 replicas and an old or empty disk | States |
|---|---|
| The restored machine's own token, 2 terms | 1,447,797 |
| A peer's token and last report, 2 terms | 905,578 |
| A token and a crash, reboot or power cut, 1 term | 2,273,777 |
| Watermarks, 2 terms | 603,928 |
| Watermarks and a crash, reboot or power cut, 1 term | 117,378 |
| A token and a crash, reboot or power cut, 2 terms (run once; too slow for CI) | 54,308,152 |
| Watermarks and a crash, reboot or power cut, 2 terms (likewise) | 6,280,837 |

The model refutes eight flawed variants. One of them, `WatermarkGoesBack`, is the documented limit of the real watermark. The model has a fixed membership and one clean
stop, so the rule that a change of membership voids a token rests on argument, unit tests and seeds. Our first model allowed any holder and several stops, and
had not finished after 200 s.

One seed in four now has a further cluster whose machines are stopped, copied, rebooted and restored at random (`sim/src/seed/reboots.rs`).
Seeds 0 to 2,999 found nothing. In them, machines relied on a token 1,325 times and on a watermark 913 times. A minute of torture with
`--watermarks` and 21 faults kept every promise.
