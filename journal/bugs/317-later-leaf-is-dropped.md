# Bug 317: a returning disk dropped a later copy of a leaf

Two independent tests had a recovery find an old copy of a leaf that had moved. A disk with a later copy then returned and dropped it, since its log went no further than the one that was read of its group.

A replica of a removed group is now kept if it has a leaf of keys that a recovery rebuilt, unless that recovery read this replica or the same log (`may_hold_later_leaf`). Recoveries that the roster has forgotten count as having rebuilt every key.
Recording the salvaged versions would have needed a new format, and one version for each range would not have been exact either.

The cost is that more replicas wait for `remains`: a member that returns with a shorter log, one that returns after two recoveries of its keys, and a lagging survivor that restarts before it has dropped its replica.

The script `rule11-older-leaf-is-found` expected the loss. It now demands the copy, and failed without the fix. `rule11-unmounted-disks-return` now has to save such a replica.
