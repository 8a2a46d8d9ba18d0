# Backup and restore

**The problem.** Three replicas copy a wrong `expire` as faithfully as anything else, and two lost disks can take a range with them. A backup
must run beside the load, hold all that was acknowledged before it began, and survive its own death hours in.

## A backup is scans

A scan already has the promise that a backup needs, through splits, moves and failovers. So `backup` is an ordinary client, and the machines
gained no code. We did not build the other way, copying each group's pages: groups hand ranges to each other all the time, so their copies would
overlap or leave gaps, and they would fit only a cluster of the same shape. The price is that a backup is no snapshot, and that all of it passes through one computer.

**Where to cut.** Keys may be any bytes and bunch anywhere, so only the tree knows where the data is. One range for each node on level 1 is at most 16 MiB.

1. *From `locate`* (`1044213`), walking along each level by the path's fences. That path comes from one machine's copies. If they lack a level, the
   rest of the range becomes one piece, for one worker.
2. *From the homes of the nodes on level 2*, which list those fences. It is one request to each group, and depends on no copy. **Kept.**

We changed over because a test got 2 parts where it expected dozens, and blamed stale copies. **That guess was wrong**: the second way gave 2 as well. The
test had loaded its tree in a few milliseconds, and the posts had not yet built the upper levels. By hand, a backup at once gave 3 parts, and the next 28.
We kept the second way for the reason above, and did not compare their speeds.

**No notes.** A part states its own fences and is named by its checksum. Resuming reads the parts, drops any that are bad, and scans the gaps. There
is no log of progress that could disagree with the files, and the cuts may differ from run to run. The price is that each resumption reads all that is there.

## A restore is a comparison

It scans the cluster between a part's fences, and writes what is lacking. That one step answers three questions:

- *Where was I?* Notes would have to live in the backup, which may be read-only, or in the cluster, among the user's keys.
- *May I write here?* A cluster that holds only the backup's own records is an interrupted restore. Any other record is a reason to stop.
- *What does `--merge` do?* The cluster's value is the newer, so it stays. Nothing offers to overwrite: delete the range first.

There is no put-if-absent, so a merge can overwrite a write that lands between its look and its put. The documents say so.

Retention is the cluster's own decision, so a restore obeys it and counts what will go. Skipping those records would save work, but would let the wrong
clock of an operator's laptop drop live ones. It never turns retention on.

## Measured

At `d2862a7`. Ten million records of the standard workload, 1.21 GiB in 154 parts. Three nodes with 256 MiB of cache on eight cores, the command on eight
others, all on one disk with real syncs. The rest of the box was busy, and the pages were probably in the kernel's cache.

| | `--parallel` | Seconds | The command's CPU, s | Its memory, MiB |
|---|---|---|---|---|
| `backup` | 1 | 12.8, 15.8 | 4.1, 5.3 | 141, 139 |
| | 8 | 2.1, 2.5 | 4.5, 6.6 | 580, 552 |
| `backup --verify` | 8 | 0.2 | 1.2 | 354 |
| `restore` | 2 | 34.9 | 32.9 | 142 |
| | 8 | 18.2 | 34.9 | 385 |
| `restore` again, with nothing to write | 8 | 4.5 | 7.4 | 542 |

A later run of each at 8, with the final commands, was slower: 3.1 s for the backup, and 28.6 s for the restore with 37.6 s of CPU. We did not find out whether the box or the
code had changed.

The files took 1,184 MiB, since these values do not compress. A restore is ten million single writes, and eight or nine times slower than a backup. A write of
many records at once is the obvious next step, and was not tried.

Beside 100,000 pipelined operations a second, for 6 s each and one run each. No request failed.

| | Median, ms | p99 | Longest stall | The backup took, s |
|---|---|---|---|---|
| No backup, before and after | 1.4, 1.4 | 6.6, 10.3 | 21, 30 | |
| `--parallel 1` | 1.5 | 10.4 | 37 | 22 |
| `--parallel 8` | 2.3 | 14.5 | 32 | 4.1, 2.8 |

**Memory at billions** goes with the number of parts, since a worker holds one at a time. Four billion records would make about 60,000. A tree of tiny nodes gave
52,823: `backup` took 115 MiB, `restore` 64, and the manifest 2.5 MB. No backup of more than ten million records has been made.

## Under faults

Beyond the tests in `crates/cli/tests/processes/backup.rs`, two runs by hand. Three million records on five nodes, under 20,000 operations a second, while one
node after another was killed or frozen. The backup was killed every 1.5 s until it got through. It was restored into nine nodes under the same faults, and
that was killed three times.

| | Kills of `backup` | Faults during the backup and load; the restore | Old records that differ | Keys that the source never had |
|---|---|---|---|---|
| First | 23 | 19; 11 | 43 | 0 |
| Second | 7 | 15; 10 | 43 | 0 |

The first run's check called those 43 lost. It had forgotten that the load overwrites. The second sorted them: no key was missing, and each of the 43 had
the value that the source ended with ([the change](replaced-tests.md#a-third-reading)). Another 29 records were in neither the source's first scan nor its last. Each
was a new key with its first value, overwritten after the backup had passed.

A backup to a full disk stopped with the reason, and finished once there was room. A restore from a read-only mount worked.

We planted four bugs in the commands: no reading before a restore, no check for swapped files, a key skipped between parts, and one skipped between pages. The tests missed
the last, since none of their keys was ever equal to a cursor. One test's keys now all are, and it catches that too.

## One window for `restore` and `import`

Each had its own. `restore` now uses that of `import` (`cli/src/bulk.rs`), which is 1,024 writes and 4 MiB where its own was 512 and 1 MiB. Two million records went into three nodes, with
their data in memory, on a box with twice as much work as cores. The runs alternated:

| | Before, seconds | After |
|---|---|---|
| `restore` | 6.6, 6.8, 5.4 | 6.2, 4.5, 4.4 |
| Its own CPU | 7.8, 8.0, 8.5 | 10.0, 9.6, 10.0 |
| `import` | 11.8, 12.7, 10.2 | 13.7, 11.4, 9.8 |

The figures further up are from before this change.
