# Applying the log without reading the disk

**The problem.** One insert in a hundred is a late upload and lands in a cold leaf. If applying it means reading that leaf, all
three replicas stop their group's log for a disk read, 1,500 times a second at Tollgate's rate. If the page is damaged, they stop
until it is repaired. And by arithmetic, rewriting 32 KiB for each of those records is 48 MB/s, beside 20 MB/s of new data.

**Options.** We built only the last.

1. Read the leaf before applying. Simple, with all three costs above.
2. Have the leader read it before proposing. The followers still stop.
3. Never read. A leaf is a stack of immutable pages and a patch in memory. A cold write joins the patch, and a checkpoint saves
   the patch as a small page. The parts of a cold leaf that splits share its pages.

**What followed from it**, more than we expected:

- `apply` cannot fail or wait, so the replicated state machine has no "blocked" state to get wrong.
- Deleting a range is a split at each bound and a drop of what lies between. It reads nothing.
- A damaged page is repaired alone. A peer's records from any later moment can be slid in beneath the newer layers, since those
  hold every change since.
- A snapshot, a handoff and `check` all freeze nodes by cloning them, because a clone keeps its pages from being freed.

**What it costs.** A cold read may need up to five pages. The count of records in `status` is an estimate until a patched leaf is
next read, because a blind write cannot tell an insert from an overwrite. `check` counts exactly.

**The log is not kept for followers.** Each node knows the entry that last changed it, so a snapshot sends only the nodes that
changed since the follower's last entry. With time-ordered keys that is about as much as the missing log. So the log on disk is
read only after a restart, and a checkpoint releases all of it.
