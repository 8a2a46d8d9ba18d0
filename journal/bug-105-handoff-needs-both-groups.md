# Bug 105: a range in the middle of a handoff needs both groups

Status: open

## How it showed

In one run of the story `dead-parents` of [the check of the promises](../docs/promises.md#where-the-two-runs-differ), two puts and a scan were refused while two machines were frozen. Before and after, their keys were in a group with all its members up.
They were evidently being handed to a frozen group, although the logs do not prove that the handoff was still open. The documents admitted this limit already at `61b4a9f` (K9), but it breaks B7 and D21, and the known issues did not list it.

## Cause

A group that has let go of a range serves it no more, and the other serves it only once it has the records. If either loses its majority in between, the keys are refused until it is back.

## What is left

All of it. We tried no fix. The giver cannot tell a taker that is frozen from one that is cut off and has begun to take writes, so serving the range again would put B3 at risk for the sake of B7. Nobody else has checked that argument.
A group that has committed nothing since an offer is given no keys ([bug 54](bug-54-stalled-group-takes-keys.md)), so only the handoffs that are under way at the failure are affected.

## Test

The script `known-105-handoff-to-a-group-that-stops` is expected to fail.
