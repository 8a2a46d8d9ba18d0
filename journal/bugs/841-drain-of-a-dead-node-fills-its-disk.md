# Bug 841: the drain of a dead node fills the disk that it shared

Status: open. It is what is left of [bug 808](808-repair-fills-shared-disks.md), and `d796e2ab` has it too.

**Found by** an independent test of the fixes to room on disks, on real processes.

**How it showed.** Three hosts ran two nodes each, and the first host's disk had 35 MiB above its reserve. One of its nodes died, and was drained before `repair-after`. Its 85 MiB were copied to the other node of that disk, which was then full, although the other hosts had room. Both of the other members of each group went on serving, and no put failed.
Where the disk had less free than twice the dead node's data, the drain was refused for lack of room instead. A drain after the repair succeeded, and filled nothing.

**Cause,** by reading. A dead node's files stay when its seats go. `Layout::of` allows for that only once the machine is `missing`, which it is not before `repair-after`. Until then, each seat that leaves it counts as room that its disk has gained.
`drain` asks for twice the size of the copies, but counts the reserve as free. So it lets such a plan pass only if the copies are smaller than the reserve, which is at most 512 MiB. Larger ones are refused.

**A fix to try.** Have the drain of a silent machine mark it as missing, in the forecast too.

**Test.** `tests/known-issues/841-drain-of-a-dead-node-fills-its-disk.py` filled the disk in two runs of three, and in the one run with `d796e2ab`. In the third, the drain was refused.
