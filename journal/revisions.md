# Revisions and conditional writes

## The problem

In a trial, two workers each read a parcel's key and then put it. Both claimed 694 of 1,000 parcels. Any scanner's certificate could also overwrite or delete its depot's records one by one.
A change feed needs what a condition needs: a number for each write that only rises for its key.

## Where a revision comes from

Only the last was built. The others were rejected on paper.

| | Verdict |
|---|---|
| A count in each record | A delete forgets it, and applying a write to a cold leaf would have to read the disk |
| The log's index | It is local to a group, and an entry holds many writes |
| The cluster's clock with a counter below it | That clock takes up to 56 bits, and begins at zero in a restored cluster |
| A counter in each group, which handoffs carry | It needs no clock, but a restored cluster would give out the old numbers again. A backup cannot know those that came after it |
| **That counter, which leaders also raise to the time of day in nanoseconds** | Order within a history needs no clock. Lost histories are kept apart by time |

A leader logs the median of its voters' clocks at most every 100 ms, and only before a write. So neighbouring records have close revisions, and a page stores the differences.
If clocks had taken a counter into the future, time no longer separates anything, so a recovery also skips 2^30 revisions. Salvaged records get a new one. The guide states what still rests on clocks.

Since [bug 456](bugs/456-restoring-computers-clock.md#revisions-stop-following-the-clocks), counters only count, and the time of day is read only when a cluster is founded, restored or forked.

Each leaf keeps the greatest revision of its changes, and of its removals, for a feed. Those 16 bytes took a node from the allocator's size of 192 bytes to 224, and `a_drain_takes_no_other_machine_past_its_limit_of_leaves` failed.
A leaf's size now takes half the room, and its patch shares a field with its upper layers, since it never has both. So a node takes 192 bytes as before. A cached record takes 8 bytes more.

## Conditions

The leader judges them, as it did a restore's put-if-absent. That looked for rivals among the waiting *queries*, which do not say whether they will change anything. Workers that keep trying to claim a key would then have held up its owner's delete for good.
So it decodes its unapplied *commands*, and only while a condition waits.

A retry must get the first attempt's revision, which costs its session 18 bytes until the write is settled. An import or a batch leaves thousands unsettled, so a write has to ask for its revision.
A condition is a new operation in both protocols, and not a field, which an older proxy would drop in silence.

An add-only role's plain put is given a condition when it is admitted. It passes if the key has the same value, since scanners send records again after *unknown*. That takes a new revision.

## What it costs

These are release builds on three nodes, on a machine with 32 cores and a load average of 200 to 350. Only the ratios mean anything.

The standard workload ran against the build before revisions and the one with conditions, side by side, with `--clients 2000 --connections 16`. Some unrelated changes lie between the two. The figure is the nodes' processor time for each operation, new over old.

| Offered | Ratios | Mean |
|---|---|---|
| 40,000 a second | 1.03, 0.93, 0.97, 1.04, 0.94, 1.01, 0.99, 0.95, 0.94, 0.99, 0.96, 1.04, 1.08, 0.85 | 0.98, with a standard error of 0.02 |
| 100,000, which neither reached | 0.97, 1.02, 0.82, 1.09, 1.06, 1.05 | 1.00, or 1.04 without the third, in which the new build failed 54,889 requests |

At 40,000, one run of each build failed a few requests (15 old, 26 new). No answer was wrong. The noise is as large as the 3% that we allowed, and peak throughput on a quiet machine was not measured.

| | Plain | With a condition or a revision |
|---|---|---|
| Python, median put of 100 bytes; of 64 KiB | 4.0; 8.3 ms | 3.8 to 4.3; 7.9 to 8.4 ms |
| Python, median lookup | 1.6; 3.1 ms | 1.5; 2.8 ms |
| `rightlink put` | 18; 26 ms | 19; 25 ms |
| Import of 500,000 new scans, as a scanner and as an add-only one | 8.8 and 9.8 s | 7.4 and 8.6 s |
| Import of 20,000 late ones among those, with a cache of 16 MB | 0.8 and 0.7 s | 1.6 and 1.1 s, since each leaf must be read |

The two workers now claim 620 and 380 of the 1,000 parcels.

## How it is checked

The history checker orders a key's writes by their revisions, and needs no search. Against a model that errs in one operation of ten, with overlapping operations and unknown outcomes, it found reused revisions in 100 histories of 100, and ignored conditions in 98.
**It found conditions that failed wrongly in only 43,** where we had expected 75. An overlapping or unknown write explains most failures, and we did not establish how many of the other 57 are linearizable. That case is therefore tested on histories without overlaps.
Porcupine is not told of conditions.

| Planted bug | Its script | First seed of the simulator that catches it |
|---|---|---|
| `ConditionIgnoresProposals` | `conditions-one-claim-wins` | 5 |
| `ColdLeafIsEmpty` | `conditions-on-a-cold-leaf` | 5 |
| `RetryIsJudgedAfresh` | `rule8-retry-of-a-conditional-write` | 5 |
| `ForgetRevisionsOnMove` | `revisions-rise-across-a-move` | 9 |

Torture has further clients that draw the same operations as the simulator's, and is judged by the same checker. No bug was planted in it.
