# Bug 537: a forwarded write that waited for a first commit ended as unknown

Status: fixed.

**Found by** the script `disk-log-full-keeps-its-reserve`, when the fix of [bug 528](528-disks-in-turn-lose-the-trail.md) shifted its timing. Before that it failed with seed 3, which is not among the usual ones.

**How it showed.** A new leader could commit nothing for full disks. A delete that it never logged ended as unknown, and not as refused.

**Cause.** The leader let the write wait for a second. The machine that had forwarded it takes an attempt for lost after 400 ms, and gives up after 1.2 s.

**Fix.** Such a write is turned away as busy after 200 ms, and at once if the group has waited for 800 ms. Its search sends it again, which costs a message every 10 ms while the group cannot commit.
The first limit alone did not help, since the search still gave up with an attempt open. That can happen even now if it has spent a second on finding the leader, and unknown is then a true answer.

**Test.** That script.
