# Setting a replica aside

## The problem

A replica that has another history than its group, or is too old to compare, may hold the last copy of acknowledged writes. It was kept as it was, and its seat stayed useless until an operator ran `remains`. The group ran on two copies meanwhile, and a move to that machine hung.
Each attempt to prove such a replica needless left a case: [93](bugs/93-old-copy-of-a-retired-group.md), [329](bugs/329-replaced-machine-is-too-old-to-compare.md), [561](bugs/561-image-from-just-after-a-vouch.md).

## The design

Nothing is proved. If the group serves without the replica, and the machine has room for both, the replica becomes a stash and an empty one catches up (`replica/identity/set_aside.rs`).

1. It halts, and applies its whole log, as it would for `remains`.
2. Its leaves become a stash, which shares their pages, with its notes of deletes and its revisions.
3. Only when a checkpoint holds the stash is the replica dropped. A crash in between leaves two stashes, and never none.

Raft's side needs no new argument. A kept replica already reports as an empty disk does, and dropping it is what `remains` did. So the model of rejoin is unchanged, and the new risk is all in step 3.
`no_crash_while_a_replica_is_set_aside_loses_its_last_copies` therefore runs 60 seeds with kills, power cuts and a hung store from 0.25 ms to 1 s after the stash is made, and then demands three sound members and every last copy from `remains`.

## Options that lost

- **Drop a stash after a week in which every group serves.** Two rolled-back members serve happily for a week, and the stash is then the last copy.
- **Drop it if the cluster has all its records.** An old replica always has records that were since overwritten or expired, so this would pass a test and help nobody.
- **Drop it if its lineage is the group's.** Every reboot of two members begins a lineage, so it would seldom apply, and it is one more judge.
- **Set aside while the group does not serve.** The operator may then want this very history, and a stash cannot be a survivor. So [567](bugs/567-lagging-member-taken-for-another-history.md), in which the group has stopped, stays open.

## What is left

We had hoped to delete the rules that compare histories. None could go. Each keeps an ordinary return, after a drain or a repair, from leaving a stash that only an operator can remove.
A replica that is too old to compare therefore still costs one command, and a drained machine runs until then. It no longer costs a copy.
If the roster's histories differ too, the machines stand aside as before.
