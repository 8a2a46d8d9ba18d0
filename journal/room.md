# Placement by capacity

## The problem

Seats were dealt by number, and data was balanced by bytes. Three machines with 120 MiB joined three that held 193 MiB, filled within a minute, and stopped 70 to 163 of 200 depots in a cluster with no client. One small machine among five was filled and emptied ten times in 100 s.
A machine judged its own room by its own largest replica, and an empty one has none. So it always said that it had room, and was picked again.

The same blindness was [bug 572](failure-domains.md#what-it-does-not-change): a repair guessed a replica's memory from the receiver's average one.

## The design

The roster has each machine's capacity and each group's size, both for disk and for the limit on leaves (`roster/capacity.rs`). The planner stays a pure function of the roster.

| Rule | Why |
|---|---|
| A seat is given only if the machine would be at most 85% full | No copy begins that cannot fit, and the margin covers growth during the copy |
| If no machine has that room, a repair or a drain takes one that would be at most 92% full | The third copy comes first, but [a full disk refuses puts](bugs/808-repair-fills-shared-disks.md). A repair may still pass the limit on leaves, but never the disk |
| Above 92% a machine gives seats away | With the gap to 85%, no move makes a machine that must give one back |
| Seats follow the disks, between a quarter and four times the usual number | Every machine keeps some work, and none runs dozens of groups |
| A seat moves for evenness only to a machine that stays under 25%, or no fuller than the giver | Otherwise a tiny disk takes a large group, and must then shed nearly all of it range by range |
| Whether a replica fits is judged by the file system, with all its shards and nodes | Each may use all the free space ([804](bugs/804-shards-hide-a-spares-room.md)), but only once ([808](bugs/808-repair-fills-shared-disks.md)) |
| Each replica is weighed by its own pages, and a group with a member over 85% takes no cold data | Groups compress very differently ([818](bugs/818-mixed-compression-fills-small-machines.md)) |
| A machine's bytes are scaled to the median disk, and a group is as full as its smallest disks | The existing balancing of ranges and edges then evens out what whole seats cannot |

Capacity is what the replicas take and could still get, and not the size of the file system. So it allows for other programs' files, for stashes, and for the log. A disk is known by its device number and the computer's boot id, and its machines are weighed with equal parts of it. Disks within 25% of the median count as equal, so clusters of like machines are placed exactly as before.
Cores are not in the roster. Work follows leads and edges, and their planner already weighs cores and measured slowness.

## Options that lost

- **Only scale the bytes, and keep six seats each.** In a triple of two large disks and a small one, every group is bounded by the small one, and the large ones stay empty. We rejected this by reasoning.
- **Let each machine judge by the largest group in gossip,** as format 9 does for seats beyond a share. One large group then bars a machine from all small ones, and a seat that is given back cannot be told from one that would fit.
- **Divide a shared disk's free space among its machines.** No group that is larger than one part then fits anywhere.
- **Balance by the bytes of pages alone.** Records that compress well would then hardly be spread, although memory, reads and repairs follow them. So compression counts only once it saves an eighth of a machine's capacity. Switching the whole cluster at some fill would flap, since the switch changes the fill. We rejected both by reasoning.
- **Keep each page's size with its claim.** That is exact, but costs memory for every page and a new report from every write of the store. The disk's directory has the sizes already, so a slow pass looks them up.
- **Judge a group by the mean of its members.** The mean of two empty disks and a full one looks modest.
- **Report every size above 256 KiB.** This was built first. Every edition goes to every machine, and an edition that a restored image lacks makes the rosters fork, which stops far more than the group. Sizes are now reported in steps of 1/128 of the smallest machine, or 1/16 of the group. With disks of 1 TB, a group first reports at 8 GB, or at about 7 MB of metadata.
  That opened a race: a small machine joins, and groups that never reported seem empty. So when the step shrinks, the roster raises every group to the old step until its leader corrects it. `init` waits for the founders' reports. At first it did not, and images that were taken just after it lacked an edition, so their rosters forked. So did a restart: a machine with an old roster reported again, and the few bytes of difference made an edition. The roster now ignores a report that is near the listed one. A machine that has not reported takes only groups that count as empty.

## Measured

Real nodes of a development build, on one computer, with disks in memory. Each figure is of one run.

| Case | Before | After |
|---|---|---|
| Three machines of 120 MiB join three that hold 193 MiB | 70 to 163 of 200 depots refuse scans | None does. Each small machine has 2 replicas and 18 MiB, and each large one 10 and 175 MiB |
| One of 120 MiB joins four, with `repair-after 10s` | Filled 10 times in 100 s, and received 1,282 MiB | Never filled, and received 10 MiB |

In the simulator, eight disks of 10 to 60 MiB each stay within 40% of the mean fill through a join, a drain and a repair (`unequal_disks.rs`), and bug 572's eight layouts pass.

Under load it is less even. Six disks of 150 to 600 MiB took 4 MB of inserts a second for a minute, in one run. No request failed, and the longest stall was 48 ms. But the machines then held 0 to 43% of their disks, and the smallest had filled once and been emptied. After 25 s of rest they held 21 to 31%.

## What the reports do to pinned tests

Some pinned tests failed when every simulated disk reported, and real disks always do. To see whether silent disks hide a fault, we gave 1 TB to each disk that had no size, at `84d2f86e`. No failure was a lost write or a wrong answer. The reports shift the timing, and so each seed runs another history.

| Run with reports | Result | Cause |
|---|---|---|
| `recovery_quorums` | 3 of 8 fail, all in `claim_is_overtaken` | The set-up has a race |
| 191 other tests of recoveries, rosters, restarts and upgrades | All pass | |
| The 183 seeds that ever failed | 11714864 and 76002095 fail with "a replica is left over" | The simulated operator omits a step |
| The same with their basic plans | 553993 fails, and does so without reports too | A leader with a hung store kept its lead for 7 s. `7f2e5b1e` addresses that, and we did not run the seed after it |
| Seeds 1000008 and 10579 | Both pass, with and without reports | Not reproduced, so the causes of their earlier failures are unknown |

**The race.** The set-up means one machine alone to keep a claim. It cuts the others' power and restarts them in the same instant, so a message that is on its way can give the claim back to them. All nine then have it, and the roster waits for the interrupted recovery. Of 30 seeds, that happened in 9 without reports and in 12 with them. With 100 ms before the restart it happened in none of the 60.
We also ran the recovery again from that state, with the claimant still cut off. It ended unfinished and asked for a spare with room, in all 12 runs with reports and all 4 without. We did not find out why.

**The omitted step.** In both seeds two disks are lost while the third member fetches a copy. The recovery reads that replica and succeeds, but keeps it for `remains`, as [bug 411](bugs/411-unfinished-copy-is-not-salvaged.md) says it does. A user sees it listed as unsalvaged. After this incident, the simulated operator runs `remains` only if nodes have several shards.

[A patch](patches/capacities-in-recovery-tests.patch) gives the disks of `recovery_quorums` a size, removes the race, and asserts that only the claimant has the claim. The operator now saves a kept replica that has an unfinished copy, and no other. With it, those 8 tests and both seeds pass with reports. Nothing else was run with it.

## What is left

- An edge can fill a disk that holds less than a minute of its writes, as above. By reading, a slow edge is worth too little for the planner to move it, and cold data stays while the excess is within one stay of an edge. The next step is to make `is_short_of_room` an order to leave, and to close the group to edges.
- A group is repaired whole or not at all. Three machines hold nearly all data in a few groups, so a fourth that could hold half of the data may get none of the large one. `status` says that no spare has the room.
- Seats and ranges are in proportion to disks only. Memory bounds them, but does not weigh them.
- A retiring group chooses its heirs by scaled fullness among a few that it draws, and its first heir at random. It passes over those that are nearly full, unless all are.
- Volumes that share free space but have different device numbers, as in ZFS or btrfs, count as separate disks. Each still reports what is left, but copies that begin together may not fit. Quotas on one device count as one disk, which wastes room.
- Only the planner keeps a copy from filling a disk. If another program takes the room meanwhile, the copy goes on until the disk is full.
- A simulated disk has a size only in three seeds of five and in the tests that ask for one. The others report nothing while their memory is under 1% used, so that pinned seeds stay what they were.
