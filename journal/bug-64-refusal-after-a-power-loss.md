# Two sound disks refuse after one loses power while the third is down

Status: no fix is possible

## How it showed

One member is down, and a second loses power and returns. The group refuses until the first is back or an operator vouches.

## Cause

The two that run cannot tell this from [an image that was restored](bug-05-restored-image.md) while the third, which has later writes, is only paused. Both runs leave the same bits on them.
So "two members with sound disks serve" (B7, D22) conflicts with "an old disk never gives a wrong answer" (B17), and we chose the data.

## Fix

None by default. With `--trust-watermark` the operator rules out the image, and any two members serve.

## Test

`tests/known-issues/64-majority-refuses-after-power-loss.py` is expected to fail, and its control has the flag. `rule9-watermark-any-two-serve` and the seeds hold the flag to D22.

## Cost

`--watermark-dir` alone used to be enough for D22, and no longer is.
