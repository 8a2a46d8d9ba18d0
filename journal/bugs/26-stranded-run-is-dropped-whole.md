# Bug 26: a stranded run was dropped whole when one leaf of it came back

Status: fixed

## How it showed

An outside review had a group give away twenty leaves and miss the receipt. The receiver passed one on, and lost all its disks. When that leaf returned to the giver, the giver dropped all twenty,
and the recovery found 143 of 200 records.

## Cause

Any overlap with an arriving run was taken for the receipt of the whole handoff. It does show that the receiver took the run, but not that the receiver still lives.

## Fix

The giver drops only the keys that have come back, cutting a leaf if need be (`ops/tree/handoff/payload.rs`). The handoff stays open for the rest. There is no whole payload to send again, so the giver asks for the receipt alone.

## Test

The script `rule11-part-of-a-stranded-run-returns`. Without the fix, the scan after the recovery lacks the rest of the run. `part-of-a-run-returns-before-its-receipt` shows that the handoff still ends if the receiver lives.

## Cost

One more message between leaders, and a flag for each open handoff.

## Second reading

An independent reader followed a partly returned run through a change of leader, the receiver's retirement and a fence, by reading, and found no fault. In 900 seeds of losses, nodes returned before
their receipt six times, with no violation.
