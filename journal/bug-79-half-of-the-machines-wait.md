# Bug 79: after a restart of the whole cluster, a group that is whole waits for other machines

Status: not tried

## How it showed

In the check of the promises, all six machines crashed, and the three members of a group returned. They refused its keys until a fourth machine was back, even with `--trust-watermark`. That breaks B7, D21 and D22.

## Cause

The fix of [bug 17](bug-17-retired-majority-takes-writes.md). A restarted machine votes only once it has proof that no recovery has retired its groups. If none has kept running, that takes the rosters of more than half of the machines.

## Fix

None. To serve sooner would bring back the old values of bug 17, and a wrong answer is worse than a refusal. More machines, or `vouch`, end the wait.

## Test

`tests/known-issues/79-half-of-the-machines-wait-after-a-restart.py` is expected to fail. In its control a fourth machine is started.

## Cost

None, since nothing was changed.
