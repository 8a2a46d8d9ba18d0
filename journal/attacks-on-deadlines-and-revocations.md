# Trying to break deadlines, revocations and reboots

Somebody who had written none of [suspects](suspects.md), [revocations](revocations.md) or [the new deadlines](deadlines-of-any-machine.md) read their code, and staged the likeliest holes on real processes.

## What broke

**A date that was set forward let a write land after its writer had ended.** A client takes such a step for a suspension, and ends its calls. But no machine has counted that time, so a delayed put was still good.
Python raised `OutcomeUnknown` at once, and an interrupted command exited at once. The put then replaced the next writer's. The command of `49cb1986` waited its ten seconds, and so did the new one without the step.
Our first attempt missed it, since a command that is not interrupted sleeps out its timeout on the monotonic clock.

A gap must count when the question is whether to send again, and must not when it is whether a write has lapsed. So the client now stops trying by the further clock, and says *unknown* only when the monotonic one has passed the deadline too.
After a true suspension it therefore waits longer than it needs, as it always had. Mending only the commands would have left the libraries open. `fixed/430-date-is-set-forward.py` has both cases.

**Commands that ran side by side waited for one that nobody had killed.** One opened another's note, that one removed it and exited, and the first then got the lock. One of 1,200 puts from eight loops stalled for a whole timeout. A note now counts only if it still has a name once it is locked.

**A restore let a revoked reader in, if `49cb1986` had added the backup's last increment.** That has no list, and we fell back on the full copy's, past the increments that had the name. Restoring and pruning now take the latest list that there is (`fixed/45-last-release-continues-a-backup.py`).
A backup that `49cb1986` prunes still loses the lists of what it merges.

## What held

Each of these ran once.

| Trial | Result |
|---|---|
| A restore of a backup that was continued, followed, shared, pruned, made by a reader or made through a proxy, and a restore through a proxy | The revoked reader was refused |
| `cert revoke` before `finalize`, with a new proxy behind an old one | Both refused the name when it exited with 0 |
| 18 machines with TLS, idle for 75 s, with two dead or with 15 of `49cb1986` | All took an admin's command. `cert revoke` named the dead two, and exited with 0 in the mixed cluster |
| Dates set forward by 2 s and by an hour, and back, on three machines and a proxy, in format 10 and half upgraded | No put of the old Python client or of the commands failed |
| Five reboots of one, two or all machines, 30 to 300 ms into `finalize` | Each cluster served without a `vouch`, and the same command finished |
| Five machines of seven return from a power cut | Whole groups whose witnesses were away served after a minute |
| A revoked admin at an image from before its revocation, alone and then beside one rebooted machine of three | Its `vouch` and its lookup were refused |
| One machine of three is dead, and another reboots | It needs `vouch`, as with `49cb1986` |

A rollback during a claim to an era, a machine that is drained while cut off, the audit trail, the nonces and the witnesses' receipts were not staged. Nor was the lesser alert.
