# Bug 64: two sound disks refuse after one loses power while the third is down

Status: no fix is possible. It is part of the fault model, and [now includes a clean reboot](../two-proofs.md).

## How it showed

One member is down, and a second loses power and returns. The group refuses until the first is back or an operator vouches.

A later check of the promises met the same wait with no power cut: a member was stopped cleanly while all were up, and rebooted while another came back on an old disk. Such a stop leaves no token,
and [no token could help](../../docs/design/identity.md#proving-a-disk).

## Cause

The two that run cannot tell this from [an image that was restored](05-restored-image.md) while the third, which has later writes, is only paused. Both runs leave the same bits on them.
So "two members with sound disks serve" (B7, D22) conflicts with "an old disk never gives a wrong answer" (B17), and we chose the data.

## Fix

None by default. With `--trust-watermark` the operator rules out the image, and any two members serve.

## Test

`tests/known-issues/64-majority-refuses-after-power-loss.py` is expected to fail, and its control has the flag. So is `64-majority-refuses-after-a-clean-reboot.py`, in whose control the stop leaves a token. `rule9-watermark-any-two-serve` and the seeds hold the flag to D22.

## Cost

`--watermark-dir` alone used to be enough for D22, and no longer is.
The second row of the table of reboots (D23) was [given up too](05-restored-image.md#an-image-that-only-the-holder-knew-of). `known-64-reboot-beside-a-stopped-member` shows that, and so do the stories `reboots` and `tokens` of `tools/audit`.

## Second reading

An independent reader checked the argument, and it holds. The third member is silent in both runs, so nothing that the other two could store or tell each other separates them: whatever the restored machine stored is in the image,
and the lagging member may have been cut off before the image was taken. Only a counter that cannot be restored would help.

The same reader checked the other cases that no proof covers. Two images are a power cut (B17 against D24), and a process that is cloned with its memory is a pause (B17 against B7). A false word cannot be checked where it is needed, since it is needed
only when nothing else tells the runs apart. One image beside a lost disk is [now refused](05-restored-image.md#fix), so a third member that returns without its data is waited for too.
