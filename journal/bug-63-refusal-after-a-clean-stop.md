# Bug 63: two sound disks refused after a clean stop

Status: partly fixed

## How it showed

An outside review froze one member, and at once stopped and rebooted a second. The group refused until the first woke, although the table of reboots says that it serves.

## Cause

The frozen member still seemed to be in touch, so the stop left no token. Nor did it leave one if a voter's disk had hung, although that voter can give no report.

## Fix

A replica that is stopping waits for a fresh pulse from every voter, for half a second at most (`RollCall` in `replica/token.rs`). It leaves a token if one stays silent or says that its disk is slow, and chooses a holder that has answered.

A start before the volume was mounted also spent the token. It no longer does if the machine keeps a watermark, since that records whatever the stand-in promises. Without one it must (`rule9-stand-in-spends-the-token`).

Two cases remain. Both end with the third member's return, and the first also with `vouch`:

- The holder goes down before the owner returns. If the owner could return without it, the unspent token would later prove a copy ([the argument](two-of-three.md#a-token-for-a-clean-stop)).
  `tests/known-issues/63-holder-of-the-token-goes-down.py` shows it.
- An abandoned claim fences a sound process. We did not try to change that. The script `known-63-abandoned-claim` shows it.

A disk that has hung with nothing to write is not known to be slow, and so still causes no token (`known-63-idle-disk-hangs`).

## Test

The script `rule9-token-just-after-a-freeze`. With the planted bug `NoRollCall`, which is the old rule, a put is refused after the reboot.
`rule9-token-outlasts-a-late-mount` and `StandInSpendsToken` do the same for the late mount.

## Cost

A clean stop takes about 50 ms longer, or up to half a second if a voter has just fallen silent. The request for a report says whether its sender has a token.

## Second reading

An independent reader ran 400 seeds of eight clean reboots each, with a member down, paused or cut off, and none needed an operator.

The argument about the holder holds, though with a watermark it is an image, and no longer a mere copy, that the unspent token would prove. The owner returns with the third member and acknowledges a write, and an image from the time
of the stop returns with the holder, which was only cut off. So B7 conflicts with B17, as long as a clean reboot may go on with one member. The abandoned claim has no such argument, and is simply open.

One more case is open. If two members start on bare mount points at once, and both report to a third that has just claimed its incarnation after a reboot, both real disks lose their proofs, and the group needs `vouch`. Nothing is lost.
The simulator met it once in 700 seeds. It takes a race, since a machine that has heard both claims nothing. The script `known-63-two-late-mounts` forces that race.
