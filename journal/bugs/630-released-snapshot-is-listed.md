# Bug 630: a released snapshot is still listed

Status: fixed, as [bug 760](760-released-snapshot-stays-open.md).

**Found by** a test of the Python client, once, in which a second release said that the snapshot had been open.

**Cause.** A release asks the groups that have the snapshot's keys, and ends when their answers tile those. A group that has given all of them away keeps its pin
until that lapses. `snapshot list`, and a release by the id alone, ask every group, and believed that one. Moving the snapshot's only leaf showed it in two runs of two.

**Mended so far.** To a renewal or a release, a group reports only the pins of which it serves some keys. So those two now answer rightly.

**What failed.** We first left such pins out of the list too. Seed 50 of the snapshots then ended with an empty tree that had not merged. The simulator
releases what is listed, so we take it that a hidden pin was left to keep its history.

**Fix.** A leader drops a pin whose keys have all left, and a list names only pins whose keys a group serves.

**Test.** `tests/known-issues/fixed/630-released-snapshot-is-listed.py`.
