# Bug 836: half a minute after a rewind had stopped for lack of room, its snapshot was lost

Status: fixed.

**Found by** an independent test of the fix of [bug 749](749-rewind-destroys-its-snapshot.md), on real processes.

**How it showed.** On disks that were two thirds full, `rewind` stopped in time and said that the snapshot could still be read. With no further write, the machines dropped its history about 25 s later, and 15,709 of 27,000 records were gone for good.

**Cause.** The leaves that the rewind had written went cold and were sealed. A segment's page is stored before a checkpoint frees those of its leaves, and only a disk that was full already paced that work. So the disk grew by more than the rewind's margin, and counted as full for a moment, which drops all history.

**Fix.** Between two checkpoints a machine rewrites at most a quarter of what its disk can still take, and near the end it lays out one segment at a time (`persist/wal_space.rs`).

| Not chosen | Why |
|---|---|
| A larger margin for `rewind` | The excess grows with the speed of the disk, and any other writer leaves the same trap |
| Drop history only when the disk stays full | A full disk needs half as much room again before it counts as well, so it may stay full |

**Cost.** A disk that is nearly full takes more checkpoints while it seals. We have not measured that.

**Test.** The case `836-sealing-after-a-rewind-fills-the-disk`, and `rewrites_wait_for_a_checkpoint_long_before_they_fill_the_disk` in `persist/wal_space.rs`.
