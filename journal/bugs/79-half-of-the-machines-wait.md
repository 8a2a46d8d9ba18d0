# Bug 79: after a restart of the whole cluster, a group that is whole waits for other machines

Status: fixed by [quorums](../restart-quorums.md). A restart while half of the machines are away is still refused, as the fault model says. What follows is from before that.

## How it showed

In the check of the promises, all six machines crashed, and the three members of a group returned. They refused its keys, even with `--trust-watermark`. That breaks B7, D21, D22 and D23.

## Cause

The fix of [bug 17](17-retired-majority-takes-writes.md). A restarted machine votes only once it has proof that no recovery has retired its groups. If none has kept running, that takes the rosters of all the machines.

## Fix

None is possible. To the machines that restart, a dead machine is the same as one on which their loss was accepted. B7 has them serve in the first case, and B3 has them refuse in the second
([the argument](../../docs/design/identity.md#recovery)). A wrong answer is worse than a refusal. `status` names the machines that are waited for, and gives the one `vouch` that ends the wait.

A machine that has neither a mark nor a watermark is waited for too, since it may have forgotten a recovery, even if it has data. One that has only just joined [can show that it is new](82-founders-lose-power.md#a-machine-that-joins).

## Test

`tests/known-issues/79-restarted-cluster-waits-for-every-machine.py` is expected to fail. It starts five machines of six, and its control starts all six.
So is the script `known-79-power-cut-beside-a-machine-that-was-given-up`, in which every machine that holds a replica returns.

## Cost

None, since nothing was changed.

## Second reading

An independent reader agrees with the argument. B7, D22 and D24 demand service in one history, B3 forbids it in the other, and the machines that restart cannot tell the two apart. It tried these milder rules:

- **Not waiting under `--trust-watermark`.** That flag says that no disk goes back, and none does in either history. So D22 cannot hold for a cluster in which no machine has kept running. It would take a second word in advance, that no loss will ever be accepted.
- **Not waiting for a machine that has been replaced, given up or revoked.** Its disk does not know that, and a recovery can go on from it, as `a_recovery_on_a_forgotten_disk_…` in `unsalvaged.rs` shows. So a power cut needs an operator while such a machine is listed, although every group is whole.
  `status` now says so beside the `drain` that it gives for the machine. The drain is the operator's word, in advance, that the disk will not be used.
- **Not waiting after a restart that was quicker than any recovery.** A mark could show that, and it would spare processes that crash together and restart at once. But it is a timeout, it makes answers depend on clocks (D8), and it does nothing for a power cut.

None of them keeps both promises.
