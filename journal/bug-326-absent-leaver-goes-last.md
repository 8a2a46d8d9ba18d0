# Bugs 326 and 327: a dead member was removed too late

An independent test of recoveries gave one machine of five a new disk, and drained another that was dead. The roster's group had to shrink to three. Its leader always tried to remove a sound member first, which would have left no majority, so the drain never ended (326).

An independent test of replication cut a spare's power just after it had been promoted in place of a dead disk. The group then had four voters, of which one had lost its data and one might be an image. So the two that had run all along waited for `vouch` (327). Seed 99308327 had met the same.

Of several leavers, one that is silent or unproven is now removed first (`replica/raft/membership.rs`). That fixes bug 326. Its test is `drain-beside-a-new-disk-in-a-cluster-of-five`, which failed before.

## Bug 327 is open

We also tried removing such a leaver before its successor was promoted, so that the group passed through two voters in place of four. We reasoned that either needs both sound members.
That was wrong, and caused [a worse hang](bug-451-repair-passes-through-two-voters.md), so we undid it. The script `known-327-newcomer-reboots-in-a-repair` is expected to fail.

The leader cannot choose the order by the case, since a lost disk and a killed process are equally silent. Swapping the two in one entry is unsafe, because the old and the new majority need not meet.
Joint consensus should serve in both cases. It changes the log's format and the elections, and we have not tried it.
