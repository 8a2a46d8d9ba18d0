# Bug 561: a replica from just after a `vouch` waited for ever

Status: fixed, in two steps. It lost no records. An independent test later showed it on real processes: of eight old disks, three stayed unmended before the fix and none after it. What is left showed in 3 of 12 images from within 2.5 s of the `vouch`, and in none of 28 later ones.

**Found by** [the last check of the promises](../the-last-check.md#the-third-pass), in one of 1,000 new seeds.

**How it showed.** On `883e7928`, in seed 99400367, a replica on a restored disk waited without end for the word of both other members, which were up and serving. The group ran on two replicas.

**Cause.** The backup was made just after a `vouch`. Its log had the entry with which the term leapt, but did not show that as committed. Later, after power cuts, all three members claimed new incarnations.
Since [bug 499](499-later-disk-fences-restored-machines.md), a replica with an unapplied leap takes such claims for another history's, because it may have the only copy of writes that were confirmed after the leap.
That doubt was meant to last until the leap is applied. But the replica heeds no message of a member whose claims it has refused, so it never applied the leap. Nor did it count as forked, so it was neither rebuilt nor kept.

**Fix.** A replica that has refused its leader's claims, and whose own leap is uncommitted, now counts as forked from that leader. If it is known to have lost data, as a restored disk is, it is rebuilt. Otherwise it is kept, and `status` reports it for `remains`. No message or format changed.

A first version did so for any refused leader that had applied as much as the replica. It cured the seed too. But a leader of an earlier release reports no leaps, and is doubted until it has applied more, so that version could have kept a replica that would have caught up.
We did not let the replica accept the claims instead. If the histories did differ, a leader with as many leaps would overwrite its confirmed writes, and no stash would be made.

**Tests.** `an_old_disk_from_just_after_a_word_is_rebuilt` and `a_machine_from_just_after_a_word_is_reported_and_can_be_rebuilt` both fail without the fix. With the fix on `883e7928`, the seed passes.

## What is left

An image of a whole machine from that moment is not known to have lost data, so it is kept although its log is a part of the group's. An operator must discard it.
To tell it from another history, the heartbeats would have to carry the unapplied leap and the leader's verdict on it. We left that change of the protocol out, since the case needs an image from the moment of a `vouch`, and loses nothing.
Such a replica is now [set aside](../set-aside.md) and rebuilt, which `a_machine_from_just_after_a_word_catches_up_by_itself` shows. Its stash is still listed.
