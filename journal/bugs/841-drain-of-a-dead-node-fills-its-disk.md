# Bug 841: the drain of a dead node fills the disk that it shared

Status: fixed.

**Found by** an independent test of the fixes to room on disks, on real processes. It is what was left of [bug 808](808-repair-fills-shared-disks.md), and `d796e2ab` has it too.

**How it showed.** Three hosts ran two nodes each, and the first host's disk had 35 MiB above its reserve. One of its nodes died, and was drained at once. Its 85 MiB were copied to the other node of that disk, which was then full, although the other hosts had room.

**Cause.** A dead node's files stay when its seats go. The planner allowed for that only once the machine was reported missing, which takes up to five seconds. Until then, each seat that left it counted as room that its disk had gained.

**Fix.** From format 11 on, the planner treats the files of any machine that is being drained as another program's. Their room counts once its neighbours have measured it. We first meant to have the command mark a silent machine as missing, but that would not cover one that dies during its drain.

**Cost.** The drain of a live node on a nearly full shared disk may send a replica to another host, from which it returns later.

**Test.** `the_drain_of_a_node_that_is_not_missing_yet_does_not_count_on_the_room_of_its_files` in `roster/capacity/tests.rs`, and `tests/known-issues/fixed/841-drain-of-a-dead-node-fills-its-disk.py`.
