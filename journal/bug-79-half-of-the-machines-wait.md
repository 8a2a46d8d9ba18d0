# Bug 79: after a restart of the whole cluster, a group that is whole waits for other machines

Status: no fix is possible

## How it showed

In the check of the promises, all six machines crashed, and the three members of a group returned. They refused its keys, even with `--trust-watermark`. That breaks B7, D21, D22 and D23.

## Cause

The fix of [bug 17](bug-17-retired-majority-takes-writes.md). A restarted machine votes only once it has proof that no recovery has retired its groups. If none has kept running, that takes the rosters of all the machines.

## Fix

None is possible. To the machines that restart, a dead machine is the same as one on which their loss was accepted. B7 has them serve in the first case, and B3 has them refuse in the second
([the argument](../docs/correctness.md#after-a-loss-is-accepted-every-promise-holds-again)). A wrong answer is worse than a refusal. `status` names the machines that are waited for, and gives the one `vouch` that ends the wait.

A machine that has neither data nor a watermark is waited for too, since it may have forgotten a recovery. One that has only just joined [can show that it is new](bug-82-founders-lose-power.md#a-machine-that-joins).

## Test

`tests/known-issues/79-restarted-cluster-waits-for-every-machine.py` is expected to fail. It starts five machines of six, and its control starts all six.

## Cost

None, since nothing was changed.
