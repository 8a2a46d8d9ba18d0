# Bug 413: a lagging member dropped the last copy of a leaf

An independent test of the core found it on real processes. A machine was down while a range left its group, and the receiver then lost every disk. The machine dropped its old copy as it caught up, even if a recovery had found no other.
Only replicas of removed groups were compared with what recoveries had rebuilt.

A replica that has lagged now [stashes](318-last-write-is-overwritten.md#the-fix) the leaves that it would drop, whether the log or a snapshot says that they have left. It then searches for their keys, and drops the stash once all are served (`replica/identity/lag.rs`).
If a recovery has rebuilt any of them, the stash stays and is reported. A lagging replica that has been dismissed makes the same search before it is dropped.

To hold the member back until every group has a leader would have let one dead group stop the repair of others. The roll call of retired groups would have had each returning machine call all others, so only a drained machine, which can make no search, uses that.

Our first stashes did not know of the parcel index, and the combined seeds caught `remains` saving its entries as records. Leaving out the index's range if it had ever been on caused [bug 453](453-stash-drops-records-of-the-former-index.md), so a stash now knows its own build. Empty leaves are not stashed.

The cost is a search for each run of such leaves. A lagging machine that was drained does not erase itself while any group is down. The recovery itself reads no stash, so the records return by `remains` and `restore --merge`.

`rule11-laggard-of-a-live-group` expected the loss, and now demands the copy. The scripts `stash-laggard-*` have the member return before the recovery, and `stash-goes-once-its-keys-are-served` shows that a plain restart needs no operator.
