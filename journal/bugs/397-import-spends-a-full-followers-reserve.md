# Bug 397: an import used up a full follower's reserve

Status: fixed.

**Found by** an independent test of the tree and its storage.

**How it showed.** A slow import took a full follower's ballast from 16 MiB to nothing. Deleting every record then freed nothing there.

**Cause.** A full follower declines records that its group can commit without it. It knew them by a match with a wildcard, which fills and the index's entries fell into.

**Fix.** `Command::growth` names every command, so a new one does not compile until it has been classed. Such a follower now falls behind in an import, as it does under puts.

**Test.** `a_full_follower_keeps_its_reserve_through_a_bulk_load`, in the simulator. The index's entries have no test of their own.
