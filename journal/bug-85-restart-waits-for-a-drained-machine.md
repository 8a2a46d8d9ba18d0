# Bug 85: a cluster that restarted just after a drain waited for the drained machine

Status: fixed

## How it showed

`CLEAR_SEEDS=71000130..71000131` failed on `1ab01a7`. All five machines lost power as a drain ended, and all returned. The drained one left for good, and the other four waited for it and served nothing. That breaks D24.

## Cause

Most editions of the roster reach a disk only with a checkpoint, up to a second later, or more in a large cluster. A drained machine erased itself as soon as it heard of its removal, while every member's disk could still list it.
Since the fix of [bug 17](bug-17-retired-majority-takes-writes.md), a restarted cluster waits for every machine that is listed.

## Fix

A machine logs each roster that removes a drained machine, and does not send it to such a machine until that batch is synced. So when one erases itself, some member's disk has its removal, and a restarted cluster waits for that member.
A drained machine that restarts may still get the news sooner from a seed, which it asks as an operator would. The power would then have to fail within that seed's one sync.

## Test

`all_machines_lose_power_as_one_leaves`, in `crates/sim/tests/no_operator.rs`, cuts the power at the instant that the drained machine leaves. It fails without the fix.
`all_machines_lose_power_as_one_leaves_and_their_disks_are_slow` does the same with syncs of 300 ms, and fails if the roster is logged but sent at once.

## Cost

Each machine logs one whole roster for each removal. A drained machine may have to ask twice, and so leaves a few tenths of a second later. No format or message changed.

## Second reading

An independent reader saw the test with slow disks fail when the roster is sent at once, and looked for other ways in which the news travels. `handle_descent` sent a roster without waiting for the sync.
It does so between machines whose lineages differ, as when the drained machine has also missed a recovery. In `all_machines_lose_power_as_one_leaves_that_has_missed_a_recovery`, the restarted cluster then waited for that machine.
Both places that send a roster to a peer now ask `Gossiper::may_send_roster`.

A further reader found, by reading, no third way between peers. The way through a seed, named under the fix, remains, and has no test. It needs a seed that the drained machine's roster does not list.
To ignore that seed's roster would be no fix, since it may also be the machine's only news of a recovery.
