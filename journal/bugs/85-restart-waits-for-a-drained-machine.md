# Bug 85: a cluster that restarted just after a drain waited for the drained machine

Status: fixed.

## How it showed

`CLEAR_SEEDS=71000130..71000131` failed on `1ab01a7`. All five machines lost power as a drain ended, and all returned. The drained one left for good, and the other four waited for it and served nothing. That breaks D24.

## Cause

Most editions of the roster reach a disk only with a checkpoint, up to a second later, or more in a large cluster. A drained machine erased itself as soon as it heard of its removal, while every member's disk could still list it.
Since the fix of [bug 17](17-retired-majority-takes-writes.md), a restarted cluster waits for every machine that is listed.

## Fix

A machine logs each roster that removes a drained machine, and does not send it to such a machine until that batch is synced. So when one erases itself, some member's disk has its removal, and a restarted cluster waits for that member.

A drained machine that restarts may get the news sooner from a seed that its roster does not list, since it asks that seed as an operator would. It takes that roster at once, which may be its only news of a recovery.
But it does not erase itself until a member has sent it the same edition (`Departure::awaits_member`), and it asks the members of the roster's group for that. So does a machine that finds its removal on its own disk at a start,
since an earlier start may have had it from a seed. We did not make the seed wait for its sync instead: it cannot tell this caller from `status` or a recovery, which must be answered even if its disk hangs.

## Test

`all_machines_lose_power_as_one_leaves`, in `crates/sim/tests/sim/no_operator.rs`, cuts the power at the instant that the drained machine leaves. It fails without the fix.
`all_machines_lose_power_as_one_leaves_and_their_disks_are_slow` does the same with syncs of 300 ms, and fails if the roster is logged but sent at once.
`all_machines_lose_power_as_one_leaves_that_has_asked_a_seed` has syncs of two seconds, and no write that is under way lands. Without the wait for a member, the restarted cluster refused a put and named the drained machine as the one that it waited for.
`all_machines_lose_power_as_one_leaves_that_has_asked_a_seed_and_restarted` also fails if only the wait after a start is taken out.

## Cost

Each machine logs one whole roster for each removal. A drained machine may have to ask twice, and so leaves a few tenths of a second later. No format or message changed.
One that has the news from a seed, or restarts with it, keeps running until a member answers it. If none ever does, as when the machine has been revoked meanwhile, it must be stopped and erased by hand.

## Second reading

An independent reader saw the test with slow disks fail when the roster is sent at once, and looked for other ways in which the news travels. `handle_descent` sent a roster without waiting for the sync.
It does so between machines whose lineages differ, as when the drained machine has also missed a recovery. In `all_machines_lose_power_as_one_leaves_that_has_missed_a_recovery`, the restarted cluster then waited for that machine.
Both places that send a roster to a peer now ask `Gossiper::may_send_roster`.

A further reader found, by reading, no third way between peers. The way through a seed was then still open. It has since been reproduced in the simulator and closed, as the second paragraph of the fix describes.

## A reading of the wait for a member

An independent reader looked for ways in which a drained machine now fails to leave, and found two.

The first is fixed. A seed's answer put the removal in doubt again even after a member had confirmed it. The server takes in news for a tenth of a second while it stops, and only then looks whether to erase its directory.
So a machine whose seed answered in that time would have said farewell, and exited with its directory intact. Now only a seed that brings the news of the removal causes the wait.
`a_seed_that_answers_after_the_farewell_does_not_call_off_the_erasure`, in `crates/protocol/src/machine/races/farewell.rs`, fails without that. The server's part was found by reading. The second is [below](#a-kill-just-after-the-farewell).

On real processes, a dead machine that was drained together with all the machines that it knew, and was restarted with their successors as seeds, erased itself in about a second.
With TLS, one that was killed just after its farewell erased itself within a second of its restart: with no seed while the members that it knew still ran, and with a live seed after they had all been replaced.
A drained founder whose erasure was interrupted still leaves (bug 11). By reading, `drain` cannot hang on this: it watches the roster of the machines that stay, and waits for the process to stop for no longer than `--timeout`.

A further reader saw the test of the late seed fail with the new condition taken out, and found by reading no way round the wait. A machine that already knows of its removal has it from a member, or from a seed or its disk, and in those two cases it is waiting already.

## A kill just after the farewell

A machine that was killed between its farewell and its erasure was no longer called, and its disk did not say that a member had confirmed its removal. If every machine that it knew had left when it next started, and no seed answered,
it kept running, empty. That was seen on real processes.

We first meant to log the confirmation, which needs a new record and a new row, works only in format 8, and would make a machine with a full log wait. But the server already has a durable note, by which a start finishes an
erasure that was interrupted. It was only written too late, a tenth of a second after the farewell. Now it comes first, and the machine says farewell only when its driver allows it. No format changed.
A machine that is removed while it is already stopping for a signal erases itself without a farewell, and is then called in vain, as after a farewell that was lost.

### Replaced tests

`known_85_a_machine_that_is_killed_after_its_farewell_leaves_with_nobody_to_ask` restarted a bare `Machine` after its farewell, which a server no longer does. Two tests replace it, and each failed without the mend.
`a_machine_is_called_until_its_erasure_is_certain` shows that no farewell comes unasked, and `a_drained_machine_has_begun_its_erasure_when_its_farewell_is_heard` that a real server has its note by then.
