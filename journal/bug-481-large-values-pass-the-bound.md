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

**What is left.** No single sum bounds a node's logs, links and pages. One of ten floods after the fix reached 342 MiB. They ran on a crowded computer, where the flood was weaker, and where two runs without the fix kept to the bound too.

**Tests.** `tests/known-issues/481-*`, which may fail. `an_edge_that_is_not_cached_keeps_no_pages_of_the_leaves_that_it_has_left_behind`, `a_leader_with_no_memory_to_spare_serves_older_changes_from_its_disk` and `shedding_keeps_the_newest_pages_and_all_that_have_just_arrived` must pass.
