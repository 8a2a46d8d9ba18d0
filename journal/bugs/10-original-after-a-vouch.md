# Bug 10: after `vouch` for a copy, the original's mark still counted

Status: fixed, since [`vouch` no longer covers a copy](../two-proofs.md). What follows is from before that.

## How it showed

While one member was down, an outside review stopped a second, and vouched for a copy of it on another computer. Later the original and the first member were started, and served an old value.

## Cause

A machine with a watermark left no token, so its mark proved it at once. The member that was down had not heard of the copy.

## Fix

Such a machine now leaves a token too, unless it runs with `--trust-watermark`. The original then waits for the holder, which knows of the copy.

A replica that an operator's word lets go on without some voter also has its claim recorded in the roster (`Change::Vouched`), and every replica merges the claims that the roster has for its group. A restarted machine holds no election until it has
a roster as new as that of a machine which kept running. So in a cluster of more than three machines the original is usually fenced before it votes, even if it shares no group with a machine that knows of the copy.

No fix is possible for an original that left no token, on a computer that has not rebooted, if neither it nor the member that was away gets such a roster. That is always so among three machines, where only the copy and the silent member have it.
If both restarted, they wait for that member unless they are given `vouch --roster-only`. But the member that was away may only have been cut off, and its old roster is then proof. The roster also lacks the claim if its group was not serving, or if the copy's process ended
before it was recorded. The copy does not wait for the record, since the roster's group may need the same word, and waiting would not make the two hear of it.

The original and that member cannot tell that anything has happened. To them the run is the same as a restart with one member down. So B17 (an old disk catches up before it votes or answers) conflicts with B7 (two sound members that reach each other serve with no operator)
([the argument](../../docs/fault-model.md#what-no-protocol-can-cover)), as an independent reader confirmed. `vouch` could refuse every copy, but a moved disk beside a dead member would then have no way out but `--accept-loss`, of which the original
would not hear either. So everything rests on the operator's word that no other copy will be started. That reader found that `vouch --help` and one piece of advice did not ask for it, and both now do.
`tests/known-issues/10-stale-mark-after-a-vouch.py` shows what is left.

## Test

The script `rule9-token-holds-back-the-original`. With the planted bug `WatermarkNeedsNoToken`, which is the old rule, a lookup gives the old value.
The script `rule12-roster-tells-an-original-of-a-vouch` has two leaders in one term with the planted bug `RosterHidesVouch`. On nine real processes, `tests/known-issues/fixed/10-roster-tells-an-original.py` read the old value before the roster had the claim.

## Cost

A machine with a watermark now waits for the holder of its token, as one without always did.
A group's entry in the roster has some 20 to 40 more bytes for each member that was vouched for beside a silent voter. The roster's log has one more kind of entry.
The claims were at first encoded as a new field, and a node then refused every directory of format 6. They now travel in a new variant of the stage (`roster/encoding.rs`, tested by `a_roster_of_format_6_is_read`).
Once the claim is recorded, the original counts as a disk that has lost data, even if the copy is gone for good and had acknowledged nothing.

## Reading of the claim in the roster

An independent reader found the fault in the format that is described above, and no other. On real clusters of three and of nine, a machine was vouched for twice beside a member that was down. Then came a power cut of all machines,
a start without its volume, a wiped disk, a new machine, a drain and a return. In two more clusters of nine, the roster's group was lost and recovered, or the six other machines went back to images from before the word.
Every lookup gave the latest value, no process was evicted, and the vouched disk went on counting. The runs had no load.

## A reading of every case that is left

An independent reader found no fix left to try. It found that the documents were wrong to say that a reboot always gives the original away, since with `--trust-watermark` it does not. It also found that the only test needed a second word, for the roster,
so that nothing showed the run on which the argument rests.

| Case | Verdict | Test |
|---|---|---|
| The original crashed, and the member that was away was cut off | No fix: B17 against B7 | `known-10-original-beside-a-member-that-was-cut-off` |
| The same, but that member was down | The two wait, unless they are given the word for a roster, which says nothing of disks | `10-stale-mark-after-a-vouch.py` |
| The original was stopped cleanly while all were up | No fix: a token with the member that stays would break B7, and the member that goes away would confirm one | Its case `stopped` |
| The original trusts its watermark, and was stopped or has rebooted | No fix: B17 against D22 | `known-10-rebooted-original-with-a-trusted-watermark` |
