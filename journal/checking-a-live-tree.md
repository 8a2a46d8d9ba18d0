# Checking a tree that does not hold still

**The problem.** `rightlink check` must judge a tree that splits hundreds of times a second, from pages that are
read one after another from many replicas. Read naively, a sound tree looks broken: a leaf that split and was
posted after its parent was read looks exactly like an orphan, and no two replicas of a busy group are ever at the
same log index. This came from working through the interleavings. Only the chosen design was built.

**Considered and not built.**
- Stop writes for the length of the check. Scanners would stall for as long as it takes to read every page.
- Read again until one reading happens to be clean. Under steady load some edge has always just split, so none is.
- Excuse any parent that is behind while there is load. Then the check could not find a lost post when it matters.

**What it does.**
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
