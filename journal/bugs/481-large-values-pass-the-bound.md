# Bug 481: a flood of large values passes the memory bound

Status: partly fixed.

**Found by** an independent stress test, which saw 551 MiB with a bound of 320.

**How it showed.** A thousand scanners offered 10,000 values of 64 KiB a second to three nodes with files in memory. In three runs of three, a node took 410 to 447 MiB.
Scattered puts, which had once reached 598 MiB of 288, no longer showed it: two runs peaked at 172 and 239.

**Causes,** from a trial build that printed what a node held:

- Pages that had been read stayed for a second, and came to 267 MiB. An edge that was not cached inherited every page that it had written at each split, so one small leaf needed up to 25 large pages to be tidied.
- A follower took appends through any backlog until its disk was judged slow. It had 92 MiB of log and as much again in pages, where 32 are allowed.
- Memory was measured every 100 to 150 ms, in which a flood adds 90 MiB.

**Fix.** A large page of changes is clipped to its own keys, so only the parts that have some of them inherit it. A machine with no memory to spare keeps 8 MiB of unclaimed pages, and as a follower drops appends during any backlog. A process that grows near its bound is measured every 10 ms.

**Tried in vain.** Dropping unclaimed pages without the clip left peaks of 415 to 448 MiB in three runs of four, since they were read again at once. Weighing the compactor's reads by their size left 430 MiB by itself, and was not kept.

**Cost.** A follower that drops appends may need a snapshot. In single runs, the flood's goodput was 1,100 to 1,300 a second with that rule, and 1,700 to 2,500 without.

**A restore beside a feed.** An independent test of backups restored values of 60 KB into nodes of four shards while a feed followed. Each group that a node led kept 16 MiB of changes. With the fixes above, two runs still peaked at 334 and 377 MiB of 288.
A leader with no memory to spare now keeps only the latest 2 MiB, and its readers go to the leaves. Two runs then peaked at 252 and 249.

**One sum.** After those fixes, four floods of 5 s peaked at 261, 319, 334 and 354 MiB of 320. A trial build noted the stack of every large allocation, and showed these at the peaks:

| Holder | MiB | Now |
|---|---|---|
| Entries that were not applied yet: in Raft, in the log's batch and frame, and in a checkpoint's row and blocks | 150 | They count eightfold in the sum that the cache gives way to, from the moment that they are accepted. A leader's queue shrinks to 2 MiB with the spare memory, and at the limit a follower takes 2 MiB |
| Each group's applied log, on every member | 57, with the above | A follower at the limit keeps none |
| The buffers of sixteen reading threads, each as large as its largest page | 43 | None keeps over 256 KiB |
| Pages that had been read | 139 | They are dropped down to the spare memory, and large ones are read only so much in a tick |

Counting entries only fourfold, with the leaders' queues as they were, left a peak of 329 MiB. With the first three rows and the dropping of pages, 11 floods of 5 s peaked at 233 to 305 MiB.
The cost is that writes are refused sooner while memory is short, and that a member may need a snapshot after an election. The flood's goodput varied fourfold between runs of either program, so we know of no difference.

**A new leader.** An independent stress test saw a new leader take 1,407 MiB after overwrites of large values. A follower takes each write to a leaf on disk for a new key, so every overwritten leaf seems too large. A leader reads such leaves to see whether they must split, and a new one asked for all of them at once. With 10,000 values of 60 KB and a bound of 264 MiB, it took 2,155.
It now reads 32 at a time, and took 82. It takes the fullest first, since in key order a growing edge would wait behind the whole backlog. Values of 15 KB did not show the bug.

**Other readers.** We then read every caller of `Pages`. The background ones each have a limit, but a client's request begins its read before anything counts it, and the disk's threads outrun a busy machine. On the same bound, a burst of 12,000 small conditional writes to large leaves took 360 MiB, and one of counts took 813.
The disk is now given only an eighth of the spare memory to read at a time, in order, and small pages that nobody takes are dropped at each poll and not only at each tick. The two bursts then took 82 and 144 MiB.
We did not let a page keep its place in that window until it is used. Pages whose requests had timed out would then slow the queue, and make more of them time out.
The cost is that a request which waits long for its turn may need its pages read again, and that a leaf which seems a little too large waits for its split while 32 fuller ones are read.

**What is left.** Floods of 20 s, on four cores that a compiler shared, still passed the bound in three runs of six, by up to 23 MiB, and one of 25 s by 49 before large reads were limited. Each of those three peaks had 91 to 126 MiB of pages that had been read.
Limiting large reads, first those under way and then those of a tick, did not end that. By reading, one leaf needs them all: late keys widen a page's clip, so that the parts of a busy edge inherit many large pages after all.
A fix would clip each page as it arrives, and not hold all of a leaf's pages at once.

**Tests.** `tests/known-issues/481-*`, which may fail. The two cases `tests/known-issues/fixed/481-*` are the new leader and the bursts, and `pages.rs` and `races/page_stacks.rs` have tests of their rules. `an_edge_that_is_not_cached_keeps_no_pages_of_the_leaves_that_it_has_left_behind`, `a_leader_with_no_memory_to_spare_serves_older_changes_from_its_disk` and `shedding_keeps_the_newest_pages_and_all_that_have_just_arrived` must pass. So must `large_reads_take_turns_while_memory_is_short_unless_they_hang`, and the last three tests of `races/memory.rs`, which each fail without their rule.

**Later runs.** With [the fair queue](../admission.md), seven floods of 20 s kept to the bound of 320 MiB: two of a release build at 304 and 305, and five of a development build at 237 to 258. Nothing was aimed at the cause, so the bug stays open.
We considered saving a large patch as several small pages, each clipped to its keys. But a repair takes each page above a damaged one for a later state, and pages of one moment would make it claim changes that were lost.

A further attempt to show it failed. Thirteen floods of 10 to 35 s on release builds peaked at 185 to 303 MiB, of a bound of 320 for all but one, which took 222 of 264. Among them were late and random keys, busy loops on the same cores, and four shards. Their files were in memory, and none filled a disk. Nothing was changed for it.
