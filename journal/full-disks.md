# Room for an election on a full disk

## The problem

A new leader serves nothing, not even reads, until a majority has logged a vote and its first entry. The log therefore holds a megabyte of blocks that no other program can take.
In one run of the audit's story `full`, two of three machines synced nothing after a restart, so no group elected a leader.

Nothing had protected that megabyte but the leader's refusal of deletes. A follower told its leader in its next heartbeat, the leader looked at its next tick, and each took up
to 50 ms. A frame takes 4 KiB, so 256 deletes in that time spent it all. We infer that this is what happened in the audit. A follower that was full while the other two were not
was never spared at all, and `disk-log-full-keeps-its-reserve` proves that.

## Options

These were decided by argument, and none was measured.

| Option | Verdict |
|---|---|
| A larger reserve, or a quicker heartbeat | It only makes the race rarer |
| The disk's thread holds back batches of writes | The log is one sequence, so every vote would wait behind the batch that was held back |
| A follower stops as soon as its log is low | Deletes that the leader had just accepted would be left in doubt |
| The machine always needs credit from its disk | A fresh log has only half a megabyte beyond its reserve, which would throttle large writes on a healthy disk |
| **The machine needs credit only while the log cannot grow** | Chosen |

## What we built

While the log cannot grow, the disk reports its room after each frame. The machine deducts what it has submitted since, and every entry must claim its bytes before Raft sees it
(`persist/wal_space.rs`). Ordinary entries must leave 512 KiB. Those that a new leader needs must leave 128 KiB, and a follower takes them only if the others cannot commit without it.
Heartbeats still matter, but only to turn a write that would wait into one that is refused.

That was not enough. A leader with room could log 2 MB of deletes that its full followers dropped. It then had the longest log, won the next election, and could never
have that log copied. So while a group's disks are full, its leader has at most 32 KiB of commands pending (`sim/tests/sim/full_logs.rs`).

The story `full` passed in the one run that we made afterwards: 6,629 deletes were served, none was left in doubt, and reads worked after the restart. It had passed before too, so that says little.

## Not done

[The fix of bug 62](bugs/62-full-disks.md) has since dealt with most of these.

- If another program takes the whole disk in an instant, the puts that are already submitted were never rationed. More than about half a megabyte of them can still take the reserve.
- Every start and every election spends a few frames, and only a checkpoint gives them back. The last 128 KiB are 32 frames. In the simulator, three full machines served no reads after their 28th restart.
- A follower that has stopped falls behind. If it comes to need a snapshot, it cannot take one until it has room.
  Well before that, it cannot take what a new leader needs. In the simulator, reads survived the leader's death after 800 KiB of writes, and not after 850 KiB.
- Deleting data does not free a disk that has no block left, since the checkpoint that would free the pages needs room itself.
