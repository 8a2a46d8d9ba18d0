# Bugs 326 and 327: a dead member was removed too late

An independent test of recoveries gave one machine of five a new disk, and drained another that was dead. The roster's group had to shrink to three. Its leader always tried to remove a sound member first, which would have left no majority, so the drain never ended (326).

An independent test of replication cut a spare's power just after it had been promoted in place of a dead disk. The group then had four voters, of which one had lost its data and one might be an image. So the two that had run all along waited for `vouch` (327). Seed 99308327 had met the same.

A leaver that is silent or unproven is now removed first, and before its successor is promoted, once that is ready (`replica/raft/membership.rs`). The group passes through two voters in place of four. Either needs both sound members.

The tests are `drain-beside-a-new-disk-in-a-cluster-of-five` and `rule9-newcomer-reboots-in-a-repair`. Both failed before.
