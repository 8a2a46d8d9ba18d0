# Repair and growth

**The problem.** A dead machine's groups ran on two copies until someone came, a new machine got only empty groups, and every
change sent the whole roster to every machine.

[One planner](planner.md) has since replaced the rules for choosing a machine that this page describes.

## Who decides

The roster lists who should hold each group, and the group's leader makes it so. We added three reports, all from a serving
leader, so the smaller side of a partition can have nobody replaced:

1. *Missing*, after half of `repair-after` (5 s at most). It only marks the machine.
2. *Replace*, after `repair-after`, for that leader's own group. A group without a majority has nobody to ask, and is left alone.
3. *Settled*, when the voters are the listed members.

The mark comes early so that, at the first *Replace*, the roster can tell one death from an outage: a whole zone, or more than a
tenth of the machines (or 16). Then it waits four times as long, and repairs a few groups at a time. It does not wait for ever,
because a zone may really be gone. Followers count the silence too, or each change of leader would start the wait again.

All the rest is a pure function of the roster's log (`roster/`). Each move ends in a report, which starts the next move, so
the roster needs no clock.

## Where the replicas go

Another zone first, then the fewest seats, then the fewest new pairs of machines.

The first try counted a new pair as much as a seat, so that a dead machine's six groups would go two each to three machines and
make three new triples. Those machines then had eight seats, evening moved one off each, and the unit test found 18 successors
where we expected 15. Now six machines take one each: six triples, and no copy made twice.

| Three zones (the roster's functions alone) | Distinct triples |
|---|---|
| 300 machines, founded together | 100 |
| five of them dead and repaired | 125 |
| 30 machines, one repaired and then back | 10, as founded |
| 3 grown to 300, one at a time | 396 |

The last line is a cost that we have not removed: a grown cluster is about four times as likely to lose a range to two failures as
a founded one.

A new machine founds two groups alone, and they take no keys until the roster has heard that they are whole. So one whose founder
died can be dropped after 15 s with nothing to lose.

## How long it takes

Each machine copies 40 MiB a second at most, sent and received together. That rate was chosen by arithmetic, not tuned.

One run, four processes on one shared 32-core box with a load average of about 44, 9 million records, 20,000 operations a second.
Four machines is the worst case, since each survivor both sends and receives.

| | |
|---|---|
| To copy | 700 MiB |
| From the kill to three copies, with `repair-after` 2 s | 17.2 s |
| Failed requests, wrong answers | 0, 0 |
| p99 in the 10 s before | 23 ms |
| p99 in the two 10 s windows of the repair | 15 and 83 ms |
| p99 in the five windows after it | 20 to 47 ms |

At that pace 5 GB takes about 105 s. **That is extrapolated**, sevenfold: the disk had no room for more, and these pages were
probably still in the kernel's cache. The box was too busy to say what repair does to a p99 of 10 ms.

**At full size**, later, on five separate 2-core machines about 3 ms apart (commit `6e28980`, one run). They held 8 million records of 1,000
bytes, and served 5,000 operations a second (5% inserts). The machine that was killed held 5.08 GiB. With `repair-after` at 10 s, the copying
began 12 s after the kill and every group had three copies 140 s after that. Four of the five groups were done in a minute; the last and
largest went to one machine, at about 20 MB/s. No request failed. The longest stall was 356 ms, and p99 in the 10-second windows was 27 and 20 ms
before the kill and 17 to 88 ms after it.

## The roster at 1,000 machines

It is 62 kB. The amendment for one machine's loss and its six new seats is 180 bytes. The roster itself lists which entries its
latest editions changed, so any machine can bring any other up to date. Two costs still grow with the cluster: each machine saves
the whole roster, at most once a second, and the roster's five members look through all of it for each change (about 7 ms on
the busy box, during which their other groups wait).

## A rolling restart

Five processes, 20,000 operations a second, SIGTERM to each in turn. These are all nine runs. The longest stall, in
milliseconds, beside that of a run with no restart just before:

| Load average of the 32-core box | No restart | Rolling restart |
|---|---|---|
| 83 | 132 | 491 |
| 76 | 214 | 127 |
| 65 | 255 | 190 |
| 35, with our own release build running | 786 | 143 |
| 41, likewise | 946 | 5,104, and 19 requests failed |
| 57, likewise | 4,624 | 3,650 |
| 37 | 34 | 108 |
| 33 | 61 | 54 |
| 33 | 22 | 31 |

No other request failed. Only in the last three was the box quiet enough to show the goal of 250 ms.

## Free space plays no part in the choice

We looked for a simple way, and built none. The roster decides from its log alone. Gossip carries only the figures of leaders, and a machine whose disk is full leads
nothing. The asking leader hears of a full disk only once that machine is its learner. It could then ask for another, but the evening of seats would give the full machine
a seat again, without end. So it takes a mark in the roster that each machine keeps true, as it does `missing`. `sim/tests/sim/full_successor.rs` shows what happens instead, and both ways out.
