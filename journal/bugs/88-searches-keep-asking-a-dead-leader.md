# Bug 88: searches kept asking a leader that had died just after a pause

Status: fixed

## How it showed

Seed 71001221 failed on `1ab01a7`. One machine of three was suspended, resumed, and then lost power. The other two elected leaders, but refused most new clients' requests for as long as the run lasted. That breaks B7.
It was seen only in the simulator, where the link to a silent machine stays open.

## Cause

A machine that has been late asks its peers for slack, here 1,458 ms, and they keep that figure until it sends another. A search doubted a silent leader only after waiting that long itself, but every search gives up after 1,200 ms.
So none ever asked who had taken over.

## Fix

A search that is about to give up doubts the leader too, if that machine has been silent for longer than its slack.

## Test

`a_machine_loses_power_just_after_a_pause`, in `crates/sim/tests/sim/no_operator.rs`, has its put refused without the fix.

## Cost

None was measured. The first search after such a death still fails, and its client asks again.

## An independent reading

A second reader simulated 240 clusters of 3 to 6 machines, in which one was paused two to five times and then lost power, was cut off or stayed paused. From five seconds later it sent puts or lookups for 6 s, once for each other machine, with every kind of client
and timeouts of 0.2 to 5 s. In none of those 840 trials did a request fail after the first 3 s. Without the fix, that happened in 331.
