# Bug 10: after `vouch` for a copy, the original's mark still counted

Status: partly fixed

## How it showed

While one member was down, an outside review stopped a second, and vouched for a copy of it on another computer. Later the original and the first member were started, and served an old value.

## Cause

A machine with a watermark left no token, so its mark proved it at once. The member that was down had not heard of the copy.

## Fix

Such a machine now leaves a token too, unless it runs with `--trust-watermark`. The original then waits for the holder, which knows of the copy.

No fix is possible for an original that crashed. To it and to the member that was away, the run is the same as a restart with one member down, which must serve (B7). So that promise conflicts with `vouch` for a copy whose
original can still start. The advice of `status` now makes the operator attest that it cannot. `tests/known-issues/10-stale-mark-after-a-vouch.py` shows what is left.

## Test

The script `rule9-token-holds-back-the-original`. With the planted bug `WatermarkNeedsNoToken`, which is the old rule, a lookup gives the old value.

## Cost

A machine with a watermark now waits for the holder of its token, as one without always did.

## Second reading

An independent reader checked the argument, and it holds. The original and the member that was away have the same disks, marks and messages as after a plain crash, so B7 conflicts with B17 once `vouch` may speak for a copy.
`vouch` could refuse every copy, but a moved disk beside a dead member would then have no way out but `--accept-loss`. So everything rests on the operator's word, which was not always asked for: neither `vouch --help` nor the advice to machines
that lack proof of their roster spoke of other copies. Both now do. The README also said that any clean stop holds the original back. Only a stop while a member is away leaves a token, and it now says so.
