# Bug 62: full disks needed an operator

Status: partly fixed

## How it showed

An outside review found that two full disks of one group were never replaced, that deleting every record freed nothing, and that a replica which had filled with its own records
stayed full for good. Lookups stopped when a full follower lost its leader, and after about 30 restarts on full disks. Without hole punching, freed pages never counted as room.

## Cause

- Only a checkpoint frees pages or gives the log its room back, and a checkpoint needs room first. The ballast was removed whole at the first failed write, so whatever had filled
  the disk took it. A follower also went on taking puts until its store was stuck behind them, and a full machine fetched no snapshot.
- A new leader served nothing until it had committed an entry, which a full follower that had fallen behind could not take.
- A faulty member was replaced only if a majority was sound.

## Fix

- **The store keeps room for a checkpoint** (`disk/src/ballast.rs`). The ballast grows with the pages and the log. It is given up one write at a time, and takes back first what a checkpoint
  frees. Holes that cannot be punched count as room.
- **Only what frees room may use the last of it** (`admission::store_takes`). A follower that is down to its reserves takes no more records, unless its group needs it to. The last megabyte is for
  range deletes, expiry, changes of membership and elections. Checkpoints come early, so the log's room is used again and again. A follower that has fallen behind fetches a snapshot if its
  leader's replica is the smaller, and so learns of deletes.
- **A leader that cannot commit for want of room serves reads** (`replica/undecided.rs`), of every key that its unapplied entries do not touch. While a member is full, a leader syncs its entries before
  it sends them. So in a group of three its successor knows that those too are on a majority.
- **Full members are replaced** whenever the group still commits and some other machine has room. A full machine now tells the roster that it has none.

## Test

Each was seen to fail with its part of the fix taken out, except the simulator's test of 100 restarts. The fix for those is in the real disk, whose own test fails without it.

| Test | Without the fix |
|---|---|
| `disk/tests/disk/reserves.rs` | The store waits for ever, or the disk stays full |
| `sim/tests/full_disks.rs` | The members stay, the 123rd delete is refused, and the follower keeps its pages |
| `disk-full-follower-loses-its-leader` | The lookups are refused |
| `disk-full-follower-and-a-write-in-doubt` | If undecided keys are served, the lookup returns an old value |

`tests/known-issues/fixed/62-*` runs four of the review's cases on real processes. Each fails on the earlier build, though `restarts` did so in only one run of two.

The tests that had to change are in [replaced-tests.md](replaced-tests.md).

## An independent reader

The reader followed each path by which a new leader reads or commits early, through changes of membership, lost disks and handoffs, and found no lost write and no wrong answer. In a
trial build, every new leader read and committed early, whether or not a disk was full, and most ailing disks were exhausted ones. 600 seeds passed. Without the check for undecided keys, the same build gave
wrong answers within the first 100. The audit's stories `full-disks`, `full-follower`, `two-full-disks`, `full-of-records` and `last-megabyte` held.

The reader found and fixed two faults. The log waited for a lock that a hung store held on the ballast, which now and then hung the disk's seeds. And a start sized the ballast before it knew the log's length, and so gave most of it away just before the checkpoint that needed it
(`a_start_keeps_the_ballast_that_is_held_for_a_long_log`).

## Cost

The ballast takes 2 MiB where it took 1, and beyond that the length of the log and a 32nd of the pages, up to 256 MiB or a 16th of the disk. While a member is full, a write waits for two syncs in
a row. A follower that is down to its reserves stops following puts a few megabytes sooner. A dead member is not replaced while every other machine is full.
Heartbeats and appends each gain a flag.

## What is left

Each has a test that is expected to fail. We did not attempt the remedies that are named in the first and last, since each gives up a copy or a vote that protects acknowledged writes.

- A full follower fetches a snapshot only if that fits in about half of the room that it has left. If it has missed more, it stays full until it is replaced, although the records that it holds
  have been deleted. It would have to discard its replica first.
- The ballast can be too small, if another program takes the disk in an instant during a burst of scattered writes, or the file system gives the released blocks to someone else, as ext4 does
  once root has used its reserved blocks. A file system without `fallocate` has no ballast. The store then waits as it did before, deleting frees nothing, and the log's reserve lasts for about 27 restarts (`known-62-restarts-use-up-a-full-log`).
- The delete of a single key is refused when a majority's stores are down to their last megabyte, even if their logs have room. That is new, and breaks D35. Its tombstone takes room in the store, though, and
  once that is gone no checkpoint can free anything, which breaks D36 for good. So the last megabyte goes to range deletes, and one of those can remove a single key too.
- If the successor restarts before it leads, it forgets which of its last entries a majority has. Reads of their keys are then refused until the old leader returns or the follower has room. The
  follower would have to refuse its vote to every log that lacks those entries, and the group could then not elect the old leader if the successor's disk were lost.
