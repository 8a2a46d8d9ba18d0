# Bug 877: merges of emptied leaves end a backup that has a hold

Status: fixed.

**Found by** an independent test of the fix of [bug 733](733-deletes-end-a-backup.md), on real processes.

**How it showed.** 24,000 expired scans with long keys were deleted one by one on three nodes, and most of the deletes were rightly refused. Ten seconds later all the keys were in one group. Every later increment exited with 2, as it had before that fix.

**Cause.** Each of three groups had taken as many deletes as it could list. Expiry had emptied their leaves, so those were handed to their left neighbour's group to be merged, with their notes. That group had room for only its own, and dropped the oldest.

**Fix.** An empty leaf does not ask to be adopted by another group while it has over 8 KiB of such notes that a hold has yet to pass (`note_room::detains`).

| Considered | Why not |
|---|---|
| Divide the room by the number of groups | A large cluster would refuse after a few dozen deletes |
| Have the receiver refuse any handoff that does not fit | A drain, or the relief of a busy group, would wait for a backup |

**Cost.** Such a leaf stays until the next increment. The leader counts its notes every two seconds meanwhile.

**What is left.** A handoff for balance, or of a group that is being closed, still takes its notes along. So do over 64 small merges into a group that is at its limit. The increment is then refused, and `status` says so.

**Test.** `tests/known-issues/fixed/877-merged-leaves-end-a-backup.py`.
