# Faults on separate machines

These are the first runs. [outside-checks.md](outside-checks.md) has later ones.

Nine virtual machines of two cores each ran `rightlink node --cache-mb 8`, founded with `--leaf-records 16 --fanout 16`.
A tenth ran [tools/audit](../tools/audit) (128 clients) and `rightlink bench --rate 3000 --clients 128`. The machines
were 3 ms apart and mostly 60 to 90% busy, so the run says nothing about speed.

## The first run, at `6ada96a`

620 seconds and 63 faults. The first twelve were scripted, and the next 49 drawn at random with `repair-after 4s`.
The last two were the replacement and one more power cut.

| Fault | Times |
|---|---|
| Power cut on all nine: 6 with the marks removed, 1 with them kept, 2 with a disk of every group wiped too | 9 |
| Power cut on one, with its mark removed | 7 |
| `kill -9` of one, two or five machines | 5 |
| Two of every group killed in turn, and the third wiped, restored from an old copy, or restored without its mark | 3 |
| A pause of 2 s | 4 |
| A partition; 9 of them one-way | 14 |
| Disks capped at 20 operations a second on one machine, or 150 on all | 6 |
| 5% of packets lost, 5% duplicated and 10% reordered | 10 |
| A clock a day ahead, and then back | 4 |
| A machine destroyed, and replaced by an empty one 70 s later | 1 |

A power cut drops writes that were not synced. To be sure of that, each machine kept overwriting a block without a sync,
and in 57 of the 70 cases that we looked at, the block had gone back. A cut does not tear a block.

Afterwards both read-backs were complete, the judge found no violation, and `rightlink check` found 950,433 records
in a sound tree of depth 6. No node logged a warning.
`bench` had no wrong answer,
and 106,383 errors in 1,860,000 operations, since many faults took every majority away. Its longest stall was
10.7 s; the outages lasted 10 s.

## The second run, at `30f44f0`

480 seconds and 62 faults, on a new cluster: the same script, the same draws and the last power cut, but no machine was replaced.
Half of the audit's reads now went first to a follower. The unsynced block had gone back in 66 of the 79 cases that we looked at.

Both read-backs were complete, the judge found no violation in 617,940 acknowledged writes and 5,321,903 reads of a key, and
`rightlink check` found 735,390 records in a sound tree of depth 6. No node logged a warning. `bench` had no wrong answer, and 109,220
errors in 1,440,000 operations. Its longest stall was 10.8 s.

One slice changed sides as the second outage began. In seconds from the order to kill, which takes up to one to carry out:

| When | Who answered for the slice |
|---|---|
| Until -0.2 | A group that was to keep its majority |
| 0.0 to 0.6 | A group that was about to lose all three machines, 14 times |
| 2.5 to 10.4 | Nobody |
| From 10.6 | That second group again |

## Other runs

| Commit | Where | Faults | Acknowledged writes | Result |
|---|---|---|---|---|
| `7b75a45` | the same machines | 20 | 793,952 | No violation. The judge's map was too slow to place 36,436 of the operations in outages, so we made it faster |
| `7b75a45` | nine processes on one box | 54 | 298,014 | No violation |
| `6ada96a` | nine processes on one box | 45 | 252,076 | Nothing lost or stale. Four flags, which were the judge's mistake: finding 1 of the verdicts |
| `151c2f7` | the nine machines, for 100 s | 7, of which 4 were power cuts on all | 110,656 | No violation, and a sound tree. 80 refusals were judged by the later map; on each of their four slices, the doomed group had answered just before the kill |
