# A machine that was restored with its watermark was believed

Status: partly fixed

## How it showed

An outside review restored an image of a whole machine while the only other holder of a write was paused. Two seconds later the image and the third member served without that write.

## Cause

A watermark stood in for the report of a silent voter, although it may have gone back with the disk.

## Fix

A watermark makes a disk a sound witness, and excuses no silent voter (`replica/trust.rs`). The mark lists such groups apart, so that a crash does not turn the watermark's word into the mark's.
An operator whose machines are never restored from images can have the old rule with `--trust-watermark`.

One image in a group is now harmless. No fix is possible for a majority that goes back at once with its watermarks, or for one image beside a lost disk. Those leave the same bits as a power cut, with or without a lost disk.
So "never a wrong answer" conflicts with "after a power cut every group serves once all its machines are back" (D24), and only `vouch` after every power cut would keep the first.
`tests/known-issues/05-two-images-are-believed.py` shows it.

## Test

The script `rule9-image-waits-for-every-voter`. With the planted bug `WatermarkExcusesSilence`, which is the old rule, an entry that was applied is replaced by another. Seeds now restore images, and start twins from them.

## Cost

Bug 64 stays open by default: a machine that loses power while another member is down waits for that one, or for `vouch`. D22 holds only with `--trust-watermark`.

## Tests that changed

Those that had watermarks in order to serve without a silent voter now trust them: the scripts with `trust-watermarks=true`, `hung_witness.rs`, the seeds of `reboots.rs`, `reboots.rs` of the processes, torture's flag,
and the five stories of `tools/audit` that hold D22.
