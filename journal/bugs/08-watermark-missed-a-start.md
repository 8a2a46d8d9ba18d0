# Bug 8: a watermark that missed one start vouched for an old disk

Status: fixed

## How it showed

In an outside review a machine was restarted once while its watermark's volume was not mounted. Later a copy of its disk from before that start fitted the old watermark, and an acknowledged write was lost.

## Cause

That start went on by its mark, with no word to any peer. Only its own disk recorded that the watermark was stale.

## Fix

A start that does not continue its predecessor's watermark first takes the proofs out of the mark, and only then changes the link (`Watermark::open`). So it claims an incarnation that every voter records,
however often it is interrupted, and that gives the old pair away. This covers a watermark that is new, stale, damaged or no longer kept. By default the fix of [bug 5](05-restored-image.md) also stops this case.

## Test

The disk's test `a_start_that_does_not_continue_it_has_no_proof_from_the_mark_either`. Without the fix, the mark still proves its group. The script `rule9-watermark-missed-one-start` tells the whole story, with trusted watermarks.

## Cost

That one start needs the word of every voter, or `vouch`.

## Second reading

An independent reader went through a crash between any two steps of `Watermark::open`, a second process on one computer, and a change of the default place. That was by reading, and the outside review's script was run again. The fix held.
