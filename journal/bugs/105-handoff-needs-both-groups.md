# Bug 105: a range in the middle of a handoff needs both groups

Status: [in the fault model](../../docs/fault-model.md#a-range-is-moving-when-a-group-stops) as a deliberate refusal, by the argument below. The time in which it can strike is shorter

## How it showed

In one run of the story `dead-parents` of [the check of the promises](../promises-to-60e59e1e.md#where-the-two-runs-differ), two puts and a scan were refused while two machines were frozen. Before and after, their keys were in a group with all its members up.
They were evidently being handed to a frozen group, although the logs do not prove that the handoff was still open. The documents admitted this limit already at `61b4a9f` (K9), but it breaks B7 and D21, and the known issues did not list it.

## Cause

A group that has let go of a range serves it no more, and the other serves it only once it has the records. If either loses its majority in between, the keys are refused until it is back.

## Why it stays

The giver cannot tell a receiver that is frozen from one that is cut off and has begun to take writes, so serving the range again would put B3 at risk for the sake of B7.
But if the receiver stops, the outcome is that of a handoff which had finished, and if the giver stops, that of one which never began. Either way a group that owns the range has lost its majority.
So [D21 now says](../two-proofs.md#rewritten-promises) that a moving range belongs to both, and the refusal names the one that has stopped.

## What changed

A giver read the run after the receiver's `Ready`, and could let go up to two seconds later, so a range could set out for a group that had been dead for that long.
It now reads the run first, and lets go only within 250 ms of the offer. A fixed limit would stop all moves to a receiver whose syncs are slower than that, so a late `Ready` makes the giver ask again, and allow twice the time.

## Tests

`moving_ranges.rs` has an old answer, a slow receiver, a run that cannot be read yet, and the refusal for each of the two groups.

## Replaced tests

The script `known-105-handoff-to-a-group-that-stops` demanded service, and was expected to fail. `rule10-moving-range-belongs-to-both-groups` is the same run, and demands a refusal that ends when the group returns.
Rewording the promise fixed nothing, so the first script is back beside the second, and the bug is among the known issues again.
It was removed again when the refusal entered the fault model. The second script and `moving_ranges.rs` test the refusal, and the group that it names.
