# Bug 63: two sound disks refused after a clean stop

Status: partly fixed

## How it showed

An outside review froze one member, and at once stopped and rebooted a second. The group refused until the first woke, although the table of reboots says that it serves.
The simulator also met a refusal once in 700 seeds, after two members had started on bare mount points just as the third came back from a reboot.

## Cause

The frozen member still seemed to be in touch, so the stop left no token. Nor did it leave one if a voter's disk had hung, although that voter can give no report.
A start before the volume was mounted spent the token, and spoiled the real disk's proof if it witnessed another member's claim.

## Fix

A replica that is stopping waits for a fresh pulse from every voter, for half a second at most (`RollCall` in `replica/token.rs`). Each voter first syncs a record, so that an idle disk shows whether it has hung.
The replica leaves a token if one stays silent, has not synced or says that its disk is slow, and chooses a holder that has answered.

A start on a bare mount point no longer spends the token if the machine keeps a watermark, since that records whatever the stand-in promises. Without one it must (`rule9-stand-in-spends-the-token`).
It no longer spoils the real disk's proof either, because the fix of [bug 5](bug-05-restored-image.md) lets no replacement succeed on its word.

Four cases remain. All end with the third member's return on its own disk, and the first three also with `vouch`:

- The holder loses its data before the owner returns (`known-63-holder-loses-its-disk`). Only its disk knew whether an image has gone on meanwhile, so B7 conflicts with B17 ([bug 5](bug-05-restored-image.md#an-image-that-only-the-holder-knew-of)).
- The holder goes down before the owner returns, or is paused for five seconds (`tests/known-issues/63-holder-of-the-token-goes-down.py` and `known-63-holder-is-paused`). If the owner could return without it, the unspent token would later prove an image
  ([the argument](two-of-three.md#a-token-for-a-clean-stop)). So B7 conflicts with B17, as an independent reader confirmed.
- The holder answers the roll call, and is then paused, or its messages are lost, until the owner has exited two seconds later. It reads the token, but nobody is left to repeat its nonce
  (`known_63_a_holder_that_is_paused_until_the_owner_has_exited_takes_no_token`, which is expected to fail). The nonce of [bug 5](bug-05-restored-image.md) brought this case, and stays because that bug gave a wrong answer.
  A fix is left to try: the holder's pulse could name the nonce, so that the first `Deposit` repeats it.
- An abandoned claim fences a sound disk (`known-63-abandoned-claim`). The two that run cannot tell whether the claimant went on to acknowledge writes with the silent third, so they must refuse.
  `vouch` could be made to cover this, but `status` would then also advise it for a disk that really was replaced. We did not try that.

## Test

| Script | Without the fix |
|---|---|
| `rule9-token-just-after-a-freeze` | With the planted bug `NoRollCall`, a put is refused after the reboot |
| `rule9-token-beside-an-idle-disk-that-hangs` | Likewise, with `IdleDiskIsSound` |
| `rule9-token-outlasts-a-late-mount` | With `StandInSpendsToken`, a lookup is refused |
| `rule9-two-late-mounts` | A lookup was refused after both volumes had been mounted |

An independent reader ran 400 seeds of eight clean reboots each, with a member down, paused or cut off, and none needed an operator. That was before the rules about idle disks and paused holders.
A later reader wrote `crates/sim/tests/no_operator.rs`, which holds the present rules to the same demand, with syncs of up to 50 ms and reboots of up to 20 s.

## Cost

A clean stop takes about 50 ms longer, or up to half a second if a voter has just fallen silent, and costs each mate one sync. The request for a report says whether its sender has a token, and a pulse whether the disk was tried.

## Tests that changed

`rule9-two-late-mounts` was expected to fail, and reached its race through a claim that the fix of bug 5 forbids. It now pauses the claimant instead.
