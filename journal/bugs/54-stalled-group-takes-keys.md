# Bug 54: a group that could commit nothing went on taking healthy groups' records

Status: fixed

## How it showed

An outside review hung two disks of a group. Long after `status` had named both, healthy groups handed it records that they had just acknowledged. Those could not be read until the disks came back.

## Cause

The receiver's leader answered an offer with `Ready` on no evidence that its group could commit, and a giver cannot take back what it has let go of.

## Fix

The receiver proposes an entry that does nothing, and sends `Ready` once that is applied. This also covers disks that hung while they were idle, of which no machine knows yet.
Every handoff begins with `Ready`, whether it is for balance, a drain, a bulk load or a merge. A group that is known to have [stalled](55-group-elects-for-ever.md) also tells the others that it is closed.

A group that fails between its `Ready` and the take-over still holds up that one run. That is the range "in the middle of a handoff".

## Test

`a_group_whose_followers_have_hung_disks_is_given_nothing` in `crates/sim/tests/sim/dead_ranges.rs`. Without the fix the moved key was `BUSY` for good.

## Tests that changed

The script `rule10-receipt-for-one-of-two` opened two handoffs by hanging the receiver's disks first, which is just what no longer works. It now loses the first receipt, and hangs the giver's disks while that
decides on the second handoff. It ends in the same state with the same assertions, and still catches the planted bug `ReceiptCoversEveryHandoff`.

The script `rule11-stranded-leaf-was-passed-on` killed a group 2 ms after it had passed a leaf on, and relied on every follower having dropped that leaf by then. With the extra entry one had not, and so rightly
kept its replica for an operator. The script now waits 30 ms. Its assertions are the same, and it still catches `TakeBackFromLostGroup`.

## Cost

Each handoff takes one more commit in the receiver, while the giver still serves the keys. A group that takes over two seconds to commit is given nothing. The log has a new command, `Probe`.

## Second reading

An independent reader checked the two changed scripts. They keep their assertions, and the test of planted bugs still has each catch its bug.
