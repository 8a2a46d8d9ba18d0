# Bug 10: after `vouch` for a copy, the original's mark still counted

Status: partly fixed

## How it showed

While one member was down, an outside review stopped a second, and vouched for a copy of it on another computer. Later the original and the first member were started, and served an old value.

## Cause

A machine with a watermark left no token, so its mark proved it at once. The member that was down had not heard of the copy.

## Fix

Such a machine now leaves a token too, unless it runs with `--trust-watermark`. The original then waits for the holder, which knows of the copy.

No fix is possible for an original that left no token, on a computer that has not rebooted. To it and to the member that was away, the run is the same as a restart with one member down. So B17 conflicts with B7
([the argument](../docs/correctness.md#what-no-proof-covers)), as an independent reader confirmed. `vouch` could refuse every copy, but a moved disk beside a dead member would then have no way out but `--accept-loss`, of which the original
would not hear either. So everything rests on the operator's word that no other copy will be started. That reader found that `vouch --help` and one piece of advice did not ask for it, and both now do.
`tests/known-issues/10-stale-mark-after-a-vouch.py` shows what is left.

## Test

The script `rule9-token-holds-back-the-original`. With the planted bug `WatermarkNeedsNoToken`, which is the old rule, a lookup gives the old value.

## Cost

A machine with a watermark now waits for the holder of its token, as one without always did.
