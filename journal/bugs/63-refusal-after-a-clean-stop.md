# Bug 63: two sound disks refused after a clean stop

Status: fixed by [deleting tokens](../two-proofs.md). A reboot or an abandoned replacement beside an absent member is still refused, as the fault model says.
The abandoned replacement is [in the fault model](../../docs/fault-model.md#a-replacement-is-abandoned) as a deliberate refusal. `rule12-abandoned-claim-fences-the-real-disk` has the same run as the expected failure that was removed, and demands the refusal and what `status` says. What follows is from before tokens were deleted.

## How it showed

An outside review froze one member, and at once stopped and rebooted a second. The group refused until the first woke, although the table of reboots says that it serves.
The simulator also met a refusal once in 700 seeds, after two members had started on bare mount points just as the third came back from a reboot.

## Cause

The frozen member still seemed to be in touch, so the stop left no token. Nor did it leave one if a voter's disk had hung, although that voter can give no report.
A start before the volume was mounted spent the token, and spoiled the real disk's proof if it witnessed another member's claim.

## Fix

A replica that is stopping waits for a fresh pulse from every voter, for half a second at most (`RollCall` in `replica/identity/token.rs`). Each voter first syncs a record, so that an idle disk shows whether it has hung.
The replica leaves a token if one stays silent, has not synced or says that its disk is slow, and chooses a holder that has answered.

A holder that was paused for a few seconds during the stop used to take no token. If it paused before the roll call, the replica found nobody to leave one with, and if just after, the stop gave up after two seconds.
The roll call now goes on while no voter could hold the token and a silent one has not closed its connection. The stop waits for six seconds (`TOKEN_TIMEOUT`), which outlasts any pause through which a holder would keep a token.
The rules by which a token is taken and confirmed are as they were, so the models, which have no time, are unchanged.

A start on a bare mount point no longer spends the token if the machine keeps a watermark, since that records whatever the stand-in promises. Without one it must (`rule9-stand-in-spends-the-token`).
It no longer spoils the real disk's proof either, because the fix of [bug 5](05-restored-image.md) lets no replacement succeed on its word.

Four cases remain. All end with the third member's return on its own disk, and the first three also with `vouch`:

- The holder loses its data before the owner returns (`known-63-holder-loses-its-disk`). Only its disk knew whether an image has gone on meanwhile, so B7 conflicts with B17 ([bug 5](05-restored-image.md#an-image-that-only-the-holder-knew-of)).
- The holder goes down before the owner returns, or is paused for five seconds (`tests/known-issues/63-holder-of-the-token-goes-down.py` and `known-63-holder-is-paused`). If the owner could return without it, the unspent token would later prove an image
  ([the argument](../two-of-three.md#a-token-for-a-clean-stop)). So B7 conflicts with B17, as an independent reader confirmed.
- The holder is silent until the owner has exited, six seconds later. If it had answered the roll call, it may still read the token, but nobody is left to repeat its nonce
  (`known_63_a_holder_that_is_paused_until_the_owner_has_exited_takes_no_token`, which is expected to fail). The nonce of [bug 5](05-restored-image.md) brought this case, and stays because that bug gave a wrong answer.
- An abandoned claim fences a sound disk (`known-63-abandoned-claim`). The two that run cannot tell whether the claimant went on to acknowledge writes with the silent third, so they must refuse.

## A holder that is stopped in turn

The rule that keeps a last report from a possible image ([bug 5](05-restored-image.md#an-image-that-only-the-holder-knew-of)) also kept it from an owner whose mark was intact, for as long as that had not heard from its holder.
So if the holder had been stopped cleanly too, the owner ignored the very report that it was waiting for, and two sound members refused although no machine had rebooted. They had served before.

Now only a disk that has no more than its watermark ignores such a report. This is safe, because the holder could leave its report only with a member that had the same incarnations, and that member fences an original whose image has gone on.
`rule9-holder-is-stopped-after-the-owner` was refused without the fix, and `rule12-holder-is-stopped-after-an-image-used-the-token` has the image.

## Attempts that failed

Each of these ended its refusal, and let an old disk be believed in a run that looks the same to the two machines. None was kept.

| Attempt | What it served | What it broke |
|---|---|---|
| The holder's pulse names the nonce, so that the first `Deposit` repeats it | The test of the holder that is paused until the owner has exited | `a_holder_that_is_replaced_before_it_has_read_any_token_takes_none_although_its_pause_seems_short` read the old value |
| The holder keeps its token through a long pause | `known-63-holder-is-paused` | `rule9-image-and-holder-that-wakes` had two leaders in one term |
| `vouch` also covers a disk that a later claim has fenced | `known-63-abandoned-claim`, with a `vouch` added | `rule12-vouch-does-not-cover-a-replaced-disk` had two leaders in one term |

In the first, the holder is replaced and a write is acknowledged within a pause of three seconds, and then the owner is restored from an image. No design can serve the one run and refuse the other.
A holder that already has the token is [open to that](../../docs/fault-model.md#what-no-protocol-can-cover), and the attempt would have added the holders that have not read it yet.

In the third, the operator's word is false in the harmful run. But the later claim is the only sign of that, and `vouch` is given for a whole machine, often for the sake of another group.
We did not try a separate command that overrides a claim. Nor did we try to let a voter revoke a claim to which it has not yet reported, which would cover only a claimant that dies within a round trip or two.

## Test

| Script | Without the fix |
|---|---|
| `rule9-token-just-after-a-freeze` | With the planted bug `NoRollCall`, a put is refused after the reboot |
| `rule9-token-beside-an-idle-disk-that-hangs` | Likewise, with `IdleDiskIsSound` |
| `rule9-token-outlasts-a-late-mount` | With `StandInSpendsToken`, a lookup is refused |
| `rule9-two-late-mounts` | A lookup was refused after both volumes had been mounted |

In `machine/races/tokens.rs`, `a_holder_that_is_paused_as_the_stop_begins_takes_the_token` was refused without the longer roll call, and `a_holder_that_is_paused_for_up_to_five_seconds_after_the_roll_call_takes_the_token` with a stop of two seconds.
`an_owner_that_is_still_stopping_leaves_no_token_with_a_holder_that_has_been_replaced` replaces the holder during the longer wait.
On real processes we froze one member, stopped a second, and froze the third for 3.5 s, from 0.1 to 0.4 s into the stop. After the second's reboot the group refused in six runs of six before, and served in three of three after.

An independent reader ran 400 seeds of eight clean reboots each, with a member down, paused or cut off, and none needed an operator. That was before the rules about idle disks and paused holders.
A later reader wrote `crates/sim/tests/sim/no_operator.rs`, which holds the present rules to the same demand, with syncs of up to 50 ms and reboots of up to 20 s.

## Cost

A clean stop takes about 50 ms longer, or up to half a second if a voter has just fallen silent, and costs each mate one sync. The request for a report says whether its sender has a token, and a pulse whether the disk was tried.

A stop can now take seven seconds, where it took three at most. It does so if a token is needed and its holder stays silent, if the machine is cut off from all the other voters of a group, or if its own disk hangs.
So `local` gives its nodes ten seconds before it kills them, and not five. It is safe to kill one sooner.
An independent reader found nothing else that waits too briefly: the unit in `deploy/` leaves systemd's default of 90 s, the audit waits for 30 s, and the other tools wait for the exit. Nine local nodes stopped together in 1.2 s, and a lone one in 0.1 s.

## Tests that changed

`rule9-two-late-mounts` was expected to fail, and reached its race through a claim that the fix of bug 5 forbids. It now pauses the claimant instead.

The expected failure `known_63_a_holder_that_is_paused_until…` had a pause of three seconds, which is now an ordinary test with the same assertion. It keeps its holder silent for the whole of the longer stop instead.
