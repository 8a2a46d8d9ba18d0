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
- **A leader that cannot commit for want of room serves reads** (`replica/reads/undecided.rs`), of every key that its unapplied entries do not touch. While a member is full, a leader syncs its entries before
  it sends them. So in a group of three its successor knows that those too are on a majority.
- **Full members are replaced** whenever the group still commits and some other machine has room. A full machine now tells the roster that it has none.

## Test

Each was seen to fail with its part of the fix taken out. The fix for restarts is in the real disk, whose own test fails without it. The simulator's test of 100 restarts shows only that a machine uses
that room: it fails at the 55th if a full machine takes no checkpoint at its start and no early ones.

| Test | Without the fix |
|---|---|
| `disk/tests/disk/reserves.rs` | The store waits for ever, or the disk stays full |
| `sim/tests/sim/full_disks.rs` | The members stay, the 123rd delete is refused, and the follower keeps its pages |
| `disk-full-follower-loses-its-leader` | The lookups are refused |
| `disk-full-follower-and-a-write-in-doubt` | If undecided keys are served, the lookup returns an old value |

`tests/known-issues/fixed/62-*` runs four of the review's cases on real processes. Each fails on the earlier build, though `restarts` did so in only one run of two.

The tests that had to change are in [replaced-tests.md](../replaced-tests.md).

## An independent reader

The reader followed each path by which a new leader reads or commits early, through changes of membership, lost disks and handoffs, and found no lost write and no wrong answer. In a
trial build, every new leader read and committed early, whether or not a disk was full, and most ailing disks were exhausted ones. 600 seeds passed. Without the check for undecided keys, the same build gave
wrong answers within the first 100. The audit's stories `full-disks`, `full-follower`, `two-full-disks`, `full-of-records` and `last-megabyte` held.

The reader found and fixed two faults. The log waited for a lock that a hung store held on the ballast, which now and then hung the disk's seeds. And a start sized the ballast before it knew the log's length, and so gave most of it away just before the checkpoint that needed it
(`a_start_keeps_the_ballast_that_is_held_for_a_long_log`).

## A second independent reader

This reader too found no lost write or wrong answer in the early reads and commits, or in the snapshot that a full follower fetches. Each of the two scripts failed with its part of the fix taken out.

- **Small range deletes stopped the store for good.** Each cuts a leaf, and the parts were written anew with no regard to room, either by the next checkpoint or by the tidier. 200 of them outgrew
  the ballast in the simulator (in its last megabyte even one at a time), and no later delete freed anything. Now a full disk lets the parts share their pages. One that is down to its reserves rewrites 128 KiB of leaves for each checkpoint, and none in the store's last
  megabyte. `a_burst_of_small_range_deletes_leaves_room_for_checkpoints` fails without either half. The cost is that a leaf which was cut is read from disk again.
- **The hang of the disk's seeds is confirmed.** With a blocking lock put back, the first run hung. Its stacks showed the store stalled in `Ballast::keep`, and the log waiting for the lock in `keep` or `spend`.
  `the_log_grows_while_the_store_hangs_on_the_ballast` fails with that lock.
- **The refusal of single deletes stays,** for the reasons [below](#why-single-deletes-are-refused-in-the-last-megabyte).
- An empty node takes 4 MiB of disk where it took 3, measured on 60 nodes.

## Cost

The ballast takes 2 MiB where it took 1, and beyond that the length of the log and a 32nd of the pages, up to 256 MiB or a 16th of the disk. While a member is full, a write waits for two syncs in
a row. A follower that is down to its reserves stops following puts a few megabytes sooner. A dead member is not replaced while every other machine is full.
Heartbeats and appends each gain a flag.

## What is left

Each has a test that is expected to fail. We did not attempt the remedies that are named in the first and the fourth, since each gives up a copy or a vote that protects acknowledged writes.
One for the last was [written and left out](#an-attempt-for-the-power-cut-which-was-left-out).

- (Since [mended in most cases](#a-second-attempt-for-the-follower).) A full follower fetches a snapshot only if that fits in about half of the room that it has left. If it has missed more, it stays full until it is replaced, although the records that it holds
  have been deleted. It would have to discard its replica first.
- The ballast can be too small, if another program takes the disk in an instant during a burst of scattered writes, or the file system gives the released blocks to someone else, as ext4 does
  once root has used its reserved blocks. Leaves are also rewritten at full pace until the disk reports that it is down to its reserves. A file system without `fallocate` has no ballast. The store then waits as it did before, deleting frees nothing, and the log's reserve lasts for about 27 restarts (`known-62-restarts-use-up-a-full-log`).
- The delete of a single key is refused when a majority's stores are down to their last megabyte, even if their logs have room. That is new, and breaks D35. Its tombstone takes room in the store, though, and
  once that is gone no checkpoint can free anything, which breaks D36 for good. So the last megabyte goes to range deletes. See [below](#why-single-deletes-are-refused-in-the-last-megabyte).
- A leader syncs before it sends only while it hears a full member. Of other entries its successor cannot know that a majority has them, and reads of their keys are refused until the old leader
  returns or the follower has room (`known-62-write-in-doubt-beside-a-full-follower`). The same holds if the successor has lost power since, and so had to prove its disk (`known-62-write-in-doubt-after-a-power-cut`). Every write
  would have to wait for two syncs in a row, or the follower would have to refuse its vote to every log that lacks those entries. The group could then not elect the old leader if the successor's disk were lost.
- A follower that must catch up after a power cut confirms no reads until it has (Rule 9), and a full one never does. If another member then dies, every lookup of the group is refused
  (`known-62-power-cut-beside-a-full-follower`). The follower would have to count towards a majority before it is known to hold all that it has acknowledged.

## Why single deletes are refused in the last megabyte

D35 has deletes work until the logs' last megabyte, and D36 has deleting free a full disk. Freeing needs checkpoints, and those give the logs their room back. So the logs never reach their last
megabyte, and D35 then asks for any number of tombstones in a store of fixed size. We tried to take them all the same. They filled the stores, and then the logs, and the range delete that would have freed the disks was
refused for good (`tombstones_leave_room_for_a_range_delete`).

We did not try to rewrite the leaf with each delete, which would keep no tombstone. A new page begins at a sector of its own, while the old one frees only its whole sectors, so deleting a small
record would still take more than it frees. A range delete of a single key takes room too, for the rows of the leaves that it cuts. Only the deletion of whole leaves is sure to free some.

The old bug was worse. On disks with nothing but their reserves, the 123rd delete in a row was refused, and so was every later one, of a key or of a range. No delete freed anything, and lookups stopped after some restarts. Now
the same simulated disks took all of 3,000 deletes of short keys, and over 1,100 of keys of 900 bytes. After those a range delete is still served, and frees the disks.

## A reading of the repair for small range deletes

Another reader found no fault in it. It drops a cached leaf only where an eviction could, and a write that needs its leaf rewritten does not wait for the paced rewriting.
`a_burst_of_small_range_deletes_leaves_room_for_checkpoints` failed with both parts taken out.

## A successor that restarts

A follower knew only in memory which of its last entries the leader had synced. If it restarted before it led, reads of their keys were refused. It now logs that
(`LogRecord::Witnessed`) after the entries, and each checkpoint carries it on. It is dropped as before when the leader is seen to restart, or when the replica's own disk is not proven.

A restart of the leader while this follower was down may go unseen. That does no harm. A leader that has lost the entry needs this follower's report before it votes again, and then votes only for a log that has the entry.
The exceptions are a wrong `vouch` and a trusted watermark on an image, which can lose any committed entry.

We did not simply raise the commit index in the follower's log, which would need no new record. After a restart the follower could then apply the entry before a living leader had, and serve a value that the leader would not.

`disk-full-follower-and-a-successor-that-restarts` was the test that was expected to fail, and has the same commands. `disk-full-follower-and-a-write-in-doubt` needed
[another way](../replaced-tests.md#a-write-in-doubt-beside-a-full-follower-bug-62) to leave a write in doubt. The cost is a new log record, written with each append while a member is full, and a small row for each replica. It needs [format 7](67-format-number.md#format-7).

## A reading of the fix for a successor that restarts

An independent reader found no stale or uncommitted read.

- Thirteen stories ran under load with five timings each. They wiped, restored or damaged the disk of the leader or of its successor, cut their power in turn, isolated each in turn, and left the successor far behind.
- In a trial build, every leader synced before it sent, every new leader read and committed early, and most ailing disks were exhausted ones. 250 seeds passed. So did 150 with only the exhausted disks. When followers wrongly took every entry for synced, one seed in 100 found replicas that differed, so the seeds can see such a fault, though seldom.
- No script depended on the checkpoint's carrying the knowledge on. `disk-full-follower-and-a-successor-that-restarts-again` does, and fails without that row. It also shows that the old leader, once it leads again, refuses the key and does not return its old value.

The reader did find that the fix, which then added a field to a group's row, made a node panic at its start on a directory of `8e6139de`. See [bug 67](67-format-number.md#format-7).

## An attempt for the power cut, which was left out

A full follower that had the others' word, and no room to catch up, answered a read round with a conditional confirmation. That named the newest log that had been reported to it, and what the reporters had applied. The leader
counted the confirmation if its own log had all of that, and counted such a follower towards the majority that it must hear in order to serve. The argument was that a confirmation speaks only of the follower's term, which is by then
as high as any that it can have forgotten.

This changes Rule 9, by which a replica answers or counts towards a majority only once it is proven, and is proven only once its own log is as new as the newest reported. The attempt held the leader's log to that test in place of the follower's.
We know of no wrong answer that it gives. But the rule is what keeps a restored disk from making a stale read, its argument and its model cover no such exception, and all that we would gain is lookups after three faults at once. So the rule stays, and the code was not kept.

## An attempt for the follower, which was undone

A full follower that had missed more than fits dropped its replica, and an empty one caught up in its place. It did so only if both other voters were proven, had room, had applied its whole log, and were an eighth smaller. The case that always failed then passed.

An independent test of that change showed worse. Nothing reserved the freed room, so another program or the copy of another group took it, and the follower stayed empty for good. One power cut then stopped the group until a `vouch`, in five runs of five, where the earlier code served. Another attempt must keep those blocks until the copy ends, and have the leader forget what that member had acknowledged.

## Range deletes that free nothing

An independent test suspected that empty range deletes use up the reserve. On three full disks of 48 MiB, about 800 of them, each within one leaf, took the whole ballast. The store then waited for good, and the delete of every record was refused.

The last megabyte took any range delete. One that only cuts a leaf adds rows, and frees nothing while no leaf may be rewritten. The machine could also use all of the ballast but that megabyte, although a 32nd of the pages is held for the checkpoint that frees them all.

- In the last megabyte of a majority, a leader refuses a range delete that lies within one of its extents and removes no whole leaf (`admission::may_free_room`). `tests/known-issues/fixed/62-empty-range-deletes-use-up-the-reserve.py` fails without that.
- The disk leaves that 32nd out of the room that it reports, up to half of what the ballast has beyond its least size. `everything_can_be_deleted_after_the_machine_has_used_all_the_room_that_it_may` is stuck without that.

The cost is that single deletes and small range deletes are refused sooner.

A lone full follower still takes every range delete, since one that refused would fall behind, and might never learn of the delete that frees it. The audit trail also takes room for each request that it records.

## Small range deletes fill a small disk

An independent test of full disks sent 7,000 small range deletes with long bounds to nodes with 96 MiB of disk. The index and its mirror grew to 21 MiB each and took the ballast. A delete of all records then exited with 0 and freed nothing, in three runs of three. Disks of 400 MiB refused nothing.

`tests/known-issues/62-small-range-deletes-fill-the-disks.py` shows it: one or two of three stores stayed stuck in four runs of four. In a trace, 3,000 accepted deletes added 9 MiB to the index and its mirror, and 10 MiB of pages, although they took only 6 MiB of log, by which the room is judged. The last megabyte or two of the ballast then went while every request was being refused, which by reading is their entries in the audit trail.

We had a leader refuse such a delete before it makes that entry. Two stores stayed stuck in both runs that finished, so the change was not kept. The remaining suspect, which we did not confirm, is that the large delete's own checkpoint does not fit: it writes a tombstone with a long key for each leaf and each note, and the ballast allows only for the pages. A fix would size the ballast by the index too. The log also held 25 MiB that a checkpoint had covered, which a stuck store cannot claim.

## The ballast allows for the index

The ballast now grows by half of what the index holds beyond the allowance for pages, and the machine may not plan with that part. Before, two of three stores stayed stuck in our run of the script above. Afterwards none did in one run and one did in another, so the case stays open. By reading, that is the follower which takes every range delete.

## A second attempt for the follower

A follower again drops a replica and copies it afresh (`machine/room/fresh_start.rs`). The conditions answer what undid [the first attempt](#an-attempt-for-the-follower-which-was-undone).

| Condition | Why |
|---|---|
| At their leaders' sizes, all the machine's replicas together free more than the disk lacks | Another group's copy cannot take the room |
| The node's own files are three quarters of the disk | A program that filled the disk would take the room. One that has less than a quarter still can, and the group then needs `vouch` after a reboot until the copy has fitted |
| Its store is not waiting for room | We first left this out. In the simulator the replica was dropped, no checkpoint could record that, and the disk stayed full with no replica |
| Every other voter is proven and sound, in its term, and has applied its whole log | It has no promise outstanding, and no last copy. Leaves that left the group wait for their owners, as in any drop |

The leader forgets what that member had acknowledged when it records the new incarnation, although the process is the same. We did not reserve the freed blocks. Our first guard against other programs was that the disk still has its reserve, and it barred the very case, since a follower fills its reserve with its own records.

The case `behind` now passes on real nodes. `a_follower_that_has_missed_more_than_fits_starts_afresh_only_beside_two_sound_copies` adds kills of the leader and of the follower during the copy.

That test showed one more way to be stuck. While the third member is down, the full follower takes old entries for as long as its store seems to have room, and it took 2 MB where 1 was allowed. By reading, entries that a checkpoint saves before they are applied are counted neither as log nor as pages. Its store then waits for good. This is not mended.

An independent test sent the same 200 MB by `import`. The follower stayed full in four runs of four, as it did before this change. Its ballast was spent, and its index had 7 to 20 MB, up to 5 of them not yet mirrored. That fits the same cause: a row with megabytes of unapplied entries, which is written twice. In one run a replica was dropped and nothing was freed, since the store was not waiting yet. A fresh start now also needs half a megabyte of the store's reserve.
The next design is to count unapplied entries three times in `store_takes`: in both copies of the row, and as pages.

## The follower that filled during an import

We ran that import again, and the follower stayed full in two runs of two. There were three causes.

| Cause | Fix |
|---|---|
| A checkpoint wrote a burst of unapplied entries to both copies of the index, which grew to 20 MB each and took the ballast | With under 512 MiB of room, a follower drops appends while its unapplied entries pass both 1 MiB and a 32nd of that room, if the others can commit without it |
| A fresh start wants the node's own files to be three quarters of the disk, but counted neither the index nor the ballast | It counts them |
| It went by the store's room, which leaves out the part of the ballast that is kept for freeing pages | A ballast that holds the checkpoint will do |

With the first two fixes, two runs of three freed the disk. With all three, six of six did. A follower on such a disk catches up more slowly after a burst.

A leader's own unapplied entries are still bounded only by its queue, and the index reached 8 MB in those runs. So the case `import` of `62-deleting-frees-too-little.py` may still fail.
`a_follower_with_little_room_keeps_few_entries_unapplied_and_catches_up_later` tests the first fix. Only that case tests the other two.
