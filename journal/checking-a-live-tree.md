# Checking a tree that does not hold still

**The problem.** `rightlink check` must judge a tree that splits hundreds of times a second, from pages that are
read one after another from many replicas. Read naively, a sound tree looks broken: a leaf that split and was
posted after its parent was read looks exactly like an orphan, and no two replicas of a busy group are ever at the
same log index. This came from working through the interleavings. Only the chosen design was built.

**Considered and not built.**
- Stop writes for the length of the check. Scanners would stall for as long as it takes to read every page.
- Read again until one reading happens to be clean. Under steady load some edge has always just split, so none is.
- Excuse any parent that is behind while there is load. Then the check could not find a lost post when it matters.

**What the first version did.** [Summaries](#summaries) have since replaced the hold and the slices.
- It holds moves and merges, by a lease, so that a killed check does no lasting harm. Splits and writes go on.
  A split keeps the low key and the group, so pages read at different moments still tile.
- It reads from the top down, and then reads the interior levels again. The first reading of a parent may not be
  ahead of the child. The second may not be behind it, unless the child says that its post is pending. So a lost
  post is found under load as surely as at rest.
- A node that last changed at index `c` and was read at `a` stood so from `c` to `a`. Two replicas are compared
  wherever those spans meet. That covers every node but the few that changed between the two readings.

**Two grades of finding.** The simulator calls the same function at any instant, when a group's best replica may
have just restarted and be behind. So a *violation* is only what no lag explains: a node that contradicts itself,
replicas that differ at one index, or one version of a key in two groups. A gap, an orphan or a parent that is ahead
is *unsettled*, and fails a check only if it is still there after `--settle`.

**Slices.** At first all reports were held in memory, at about a kilobyte a leaf: 18 GB for Tollgate. But every rule is about
one key or two neighbouring nodes. So the keys are now cut into slices of at most 400,000 leaves, and four are read and judged at a
time. Every replica is asked about every slice, since asking only those that the parents name would miss a node that should not exist.
Each test of damage also requires that two slices, cut anywhere, find what the whole does. A digest for each run of leaves would have
been cheaper to send, but under load no two replicas' digests are of one moment.

**Measured.** On 1,000 local nodes with 8-record leaves (43,051 leaves, 6,000 replicas, no load), a check took 3.1 s,
on a 32-core box that was busy with other work.
With slices of half that size, 160 million records on twelve machines of one core (742,548 leaves, each read from three disks) took
27 s and 340 MB. With the present size, 5.7 million leaves on 15 local nodes took 18 s and 1.5 GB.

## Summaries

**The problem.** The tool fetched a report of every node from every replica, and asked every replica about every slice. With 9.45 million leaves on each of
three nodes that took 112 s and stalled clients for 520 ms. By arithmetic 300 machines with a month of data would take 18 hours, with moves held.
[The manual](../docs/design/tree.md#checking-the-tree) has the new design. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Log an entry at which all replicas hash a view of their state | Exact under load, but a view pins pages for the whole check, and it says nothing of parents and links in other groups |
| One additive checksum for each replica | The tool's work is constant, but one write spoils it, and it cannot say where |
| **Summaries as a filter, and the old rules for what they leave in doubt** | Chosen. Only one piece of code makes findings, so nothing that was found can be lost. Every test of damage also runs through summaries, and must find the same |

The earlier objection to digests, that no two are of one moment, holds only for the stretches that are being written. Those are read again.

**Measured.** All runs are single, in builds without link-time optimisation. Except for the first, they shared 16 cores and a disk with other work, at load averages of 50 to 150, so no turn's length can be taken from them.

| Tree | Time | The tool's CPU |
|---|---|---|
| 3.1 million leaves on each of 3 nodes, files in memory, 8 cores of an idle machine | 5.3 s | 0.3 s |
| 4 million, on a disk | 10.6 s | 0.4 s |
| 9.45 million records in leaves of at most 2, just after their load, while they were being sealed into segments | **Stopped after more than 160 s** | 2 s |
| The same a minute later, and again, with 2.6 and 1.2 million nodes on the lowest level | under 25 s; 27 s | 0.3 s |
| The same under 3,000 operations a second, none of which failed | 27 s | 1.7 s |
| 43,000 leaves on 3, 30 and 450 nodes | 0.3, 1.5 and 1.4 s | |
| 450 nodes, just after or during a drain of 43, in two clusters | 11 and 12 s, complete | |

The target of 20 s for 9 million leaves was **not shown**. In the run that was stopped, the nodes read single pages of 4 KiB at 50,000 a second, and no digest was under way when we looked. That is the path of
`AdminRequest::Nodes`, and of leaves that share a page or have several. We did not find which. Both should go through the disk's digests, and `Inspection` can then become a `Batch`.

**What went wrong.**
- With 450 nodes the first version failed a sound tree, with 2,285 replicas unread. Nodes that had moved were looked for in every replica of every group, for 32 doubts at once, and nothing bounded the connections.
  That the tool ran out of files is inferred: a limit of 1,024 gave unread replicas on 240 nodes. Calls are now bounded by that limit, and the copies are asked first, and then only leaders. Asking every replica within the bound had taken 78 s.
- An extra poll after each page of nodes shifted the simulator's timing, and a script then named a leader in the instant of a transfer. The poll was needless, and is gone.
- A node is counted where it begins, and a doubt's bounds are fixed before it is read. If leaves are sealed into a segment across such a bound meanwhile, `records` counts some twice or not at all:
  9,450,542 for 9,450,000 in one run. The verdict is not affected. The check now holds sealing by a lease, which the runs above did not. Just after a load of 700,000 records, six checks without it gave 701,411 and 700,139 among four exact counts, and six with it were exact. No test covers this.
  A machine whose leaves take half of their memory still seals, as those of the largest runs would have. The full cure is to widen the doubt to the segment, and to take the stretches that it then covers out of the sum.

## Why a check after a drain was not complete

It happened in both of two runs with 60 nodes, of which 6 were drained. `drain` returns when its machines are gone, and the planner is then still moving seats: `status` showed 16 groups moving, and none short of a copy.
The check demanded every member in the roster, so also those that had yet to receive their replicas, and it waited for replicas that lagged but never for one that was missing.
Now a new member is not missed while the group has all its voters, other members are waited for, and a replica that refuses is asked again.

## A month of runs

`DAYS=30 cargo test --workspace --lib after_days_of_moves -- --nocapture` gives three machines the runs of two moves a second, and has one miss a relay.

| | Runs | Memory | Bytes to the machine that missed it, before | With sections |
|---|---|---|---|---|
| 3 days | 518,400 | 5 MB | 53,905 | 37,935 |
| 30 days | 5,184,000 | 61 MB | 222,109 | 41,984 |

About 33 kB of each figure is the one page of runs. Anti-entropy sent a digest for every page, and now sends one for every 64 pages, and then those of the section that differs. Only the source changed, so both releases can pull from each other.
A client's routes stay at 16,384. In a million reads of a month's extents, nine in ten of them at the edges, fewer than 1,800 found an edge's route missing, so we left the eviction as it is.

## Replaced tests

| Test | Change |
|---|---|
| The helper `verify` of the tests of damage | Stricter. Slices are judged a level at a time, and the summaries must find the same |
| `a_check_reports_damage_on_any_replica…`, `a_check_is_not_complete_while_a_replica_has_none…` | As strict. Their relays spoil the new replies too |

## The figures that the manual gave at `e06e3247`

`tools/measure/check`, one run each. With 3.1 million leaves on each of three nodes and files in memory, a check took 5.3 s on 8 cores. On 16 busy cores and a disk, 9.45 million records in leaves of at most two took 27 s
once most were sealed. 43,000 leaves took 1.5 s on 30 nodes, and 1.4 s on 450.
