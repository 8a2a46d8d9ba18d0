# Bug 5: a machine that was restored with its watermark was believed

Status: partly fixed

## How it showed

An outside review restored an image of a whole machine while the only other holder of a write was paused. Two seconds later the image and the third member served without that write.

## Cause

A watermark stood in for the report of a silent voter, although it may have gone back with the disk.

## Fix

A watermark makes a disk a sound witness, and excuses no silent voter (`replica/trust.rs`). The mark lists such groups apart, so that a crash does not turn the watermark's word into the mark's.
An operator whose machines are never restored from images can have the old rule with `--trust-watermark`.

One image in a group is now harmless. No fix is possible for a majority that goes back at once with its watermarks, or for one image beside a disk that was lost with its watermark. Those leave the same bits as a power cut, with or without a lost disk.
So "never a wrong answer" conflicts with "after a power cut every group serves once all its machines are back" (D24), and only `vouch` after every power cut would keep the first.
`tests/known-issues/05-two-images-are-believed.py` shows it.

## Test

The script `rule9-image-waits-for-every-voter`. With the planted bug `WatermarkExcusesSilence`, which is the old rule, an entry that was applied is replaced by another. Seeds now restore images, and start twins from them.

## Cost

Bug 64 stays open by default: a machine that loses power while another member is down waits for that one, or for `vouch`. D22 holds only with `--trust-watermark`.

## Tests that changed

Those that had watermarks in order to serve without a silent voter now trust them: the scripts with `trust-watermarks=true`, `hung_witness.rs`, the seeds of `reboots.rs`, `reboots.rs` of the processes, torture's flag,
and the five stories of `tools/audit` that hold D22.

## Second reading

An independent reader found the argument too wide. It holds for two images. But one image beside a lost or unmounted disk does *not* leave the same bits as a power cut, if that disk's watermark survives and says what was committed.
It said nothing of that, so an image and a late mount overruled the intact disk, with all three machines up.

Marks now hold each proven replica's last committed entry, and a machine that has lost its data reports it. If no voter's log has that entry, every unproven voter counts as one that may have forgotten. This refuses only when an entry
is known to be missing. The test is `rule9-image-and-late-mount`, which fails with the planted bug `LostDiskShowsNoCommit`. Marks and reports have a further field, of a few bytes for each group. The models do not have this rule.

What is left of that case is a true conflict between B17 and B7 (two sound disks serve, here after a power cut in which the third was lost): the watermark is lost too, or the image lacks only entries that were committed after the
lost disk's last sync. Those look like the uncommitted end of a log.

The reader also saw in the simulator that an image is believed beside a replaced process that wakes with the image's token in its memory. To those two it is a clean reboot while a member is down, so the conflict is the same.
The script `known-05-image-beside-a-process-that-wakes` shows it: a lookup gives the old value, or a term gets two leaders.

A further reader broke the rule about the committed entry. Only proven replicas wrote their committed entry, so a clean stop with a token, or a start that waited in vain for the others, took it out of the watermark, and the image was believed again.
Every replica now writes it, and one that is not proven repeats the entry of the mark that it found, if that is later. `rule9-image-and-late-mount-after-a-stop` and `rule9-image-and-late-mount-after-a-wait` failed without that,
with two leaders in one term. By reading only: a machine that has no replica of the group at all reports no such entry.

The last reader read that change and ran nothing against it. A replica that is not proven never writes an earlier entry than the mark that it found. The remainder is real by reading: `Report::blank` does not look at the watermark. The README now lists it.
