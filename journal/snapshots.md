# Snapshots

[The design page](../docs/design/snapshots.md) says how they work. This entry says why.

## The problem

A scan reads each page as it is at that moment. So two reports of one day did not agree, a sum over accounts could be wrong although every transfer was atomic, and nothing could bring back what a wrong range delete had removed.
Snapshots had to come with no clock, no sequencer and no pause, and cost the main job nothing.

## Where replaced records go

| Option | For | Against |
|---|---|---|
| A second section in each page, always kept for an hour | Any past revision can be read, and the feed could report deletes from it | Every overwrite and delete pays, although most clusters never open a snapshot. A cold read fetches the section with the page. A range delete needs tombstones for ranges in the overlay and in every stack of pages. Nothing can be thinned, since any revision of the hour may be asked for |
| Versions as keys, as in an LSM store | It is simple | A plain scan steps over them |
| A copy of the group's state, shared page by page | It costs nothing at the opening | It does not follow a split, a merge or a move, and it keeps whole pages for one changed record |
| **A past beside each leaf, only while a snapshot is open** | The page, the records and the plain read stay as they were. It travels with its node | A snapshot must be opened before the mistake that it is to undo |

None of the losers was built. The first was the plan, and was dropped on paper because of the range tombstones.

Applying the log [never reads the disk](leaves-without-reads.md), so a write to a cold leaf cannot copy the record that it replaces. It keeps the leaf's pages as they are, which costs no read and no write, and the replica thins them later.
A range delete and an expiry do the same, so they stay as fast as they were.

Deletes need no tombstones because a layer says until when its records were current. That also lets layers be in any order and overlap, so a merge only joins two lists.

## Who decides that history is gone

A horizon in the log would make all replicas agree, but a replica whose disk is full cannot log, and that is when it must drop history. So each leaf carries vouchers, and refuses what it has none for.
Losing a pin, dropping a layer and lapsing early are then all harmless. The price is that a snapshot may be too old at one leader and readable at the next.

## Pins, and not holds

The plan was a [hold](holds.md) in the roster. Each `count --consistent` would then have made two editions of the roster and sent them to every machine, and no snapshot could be opened while the roster's group was down.
A pin is in the ledger of each group that has the keys, and comes with the same log entry that raises the counter.

The revision is a multiple of 2^20, so that openings at the same time mostly agree on it. If they do not, a pin may arrive after a greater one. It is still in time if its revision lies within that one's leap, where nothing changed, which is why a voucher is for an interval.

## What failed on the way

- **History was never scrubbed.** A seed that flips bits found a damaged page of a past that no check read. The scrub now reads them. A damaged past is dropped and not repaired, since replicas differ in what they keep.
- **A handoff brought a released pin back,** so the tree never shrank. Groups now remember the last 256 that they released.
- **A group with a hung disk made every opening fail,** since it was busy and not down. After a second it now counts as a gap.
- **A merge of a leaf that had dropped its past with one that had not** would have vouched for both. Vouchers now name their keys.
- **A table that was dropped and made again seemed to have been empty,** and `rewind --revert-writes` would have emptied it. A review found that. A pin now has the number of the last table.
- A new leader moves its counter on by 2^25, so an election between the rounds makes them begin again.
- **A snapshot was given, and at once refused some keys as too old.** Seed 1000172 showed it. A leaf that had changed beyond the revision with no pin reached a group whose own pin was in time, and the giver was not waited for, since it no longer had the keys. A leaf that arrives unreadable now makes that pin late. With only that change, the seed's trace is the same until the opening, which then begins again. Other changes have since moved that seed, so the case still needs a script.
- **The same refusal had a second cause,** which seed 2023 showed. A pin counted as in time since it lay within the leap of a later one. But leaves that had been sealed between the two pins were vouched for only at the later one's exact revision. A joined voucher now reaches as far back as its parts do.
- The leaves of the parcel index are mostly cold when they are written, so each would have been kept whole. They now keep nothing.

The simulator catches 15 planted bugs of snapshots, from a cold write that keeps nothing to an opening that hears only one group.

[Repeats, owners and gaps](snapshot-requests.md) were redesigned later.

## What it costs

The figures are from `tools/measure/snapshots`, with the release profile, on one quiet computer of 32 cores unless they say otherwise.

**The main job** on three nodes that share 8 cores, in runs that took turns. `88700521` has tables too.

| | `0bbcaab4`, before snapshots | `88700521`, none open | The same, one open |
|---|---|---|---|
| Processor time of an operation at 500,000/s, µs | 12.07, 11.95, 11.43 | 11.33, 11.54, 11.50 | 12.08, 11.20, 11.38 |
| The median at that rate, ms | 4.70, 4.00, 3.66 | 4.42, 3.49, 3.65 | 4.99, 3.66, 3.81 |
| The peak, thousands/s | 885, 892, 1,057 | 883, 886, 981 | 892, 856, 911 |

The medians of the processor time and of the peak are within 1% of the first column's, or better. But the peak varies by a fifth between runs of one program, so it cannot show a loss of 2%.

**Opening one on 300 nodes misses the aim of 100 ms.** At `4045c956`, under 50,000 operations a second, `rightlink snapshot` took 112 ms at the median and 133 at worst, of 22. `rightlink get` took 12 ms. On three nodes it takes 6 ms from Python.
No request failed. But with three openings a second, the load's median rose from 5.5 to 9.3 ms and its p99 from 12 to 64. The 300 nodes share the 32 cores and one disk, and each opening with its lapse cost them 2.7 s of processor time, or 9 ms each. So no write waits for a snapshot, but here it waits for a core.
We have not profiled that, or run it on separate machines. Every group is asked twice, and logs two entries, whether or not it has any keys. The next step is to ask only the groups that the copies name, as a snapshot of a range does already, and to pin only those that have reported keys. After that, the first round could ask each machine once for all the groups that it leads.

**Plain reads were slower after a million overwrites under a snapshot,** which misses the aim. These are from one run of `4045c956`, which began to read 6 s after the overwrites.

| | With no snapshot | Under one | At it |
|---|---|---|---|
| A short scan: the nodes' µs; median and p99 in ms | 25.6; 1.18, 3.5 | 29.6; 1.22, 3.3 | |
| The whole scan, s | 2.24 | 2.60 | 2.48 |
| A count, ms | 44 | 242 | 466 |

A plain read meets no history, and the cost passes. On a busy computer, three whole scans took the nodes 533 to 598 ms of processor time with no snapshot, 783 to 832 ms some 10 s after the overwrites, and 522 to 676 ms some 20 s later. Counts took 20 to 40 ms throughout. So it is the thinning, which runs beside the reads.
After a range delete of everything, a plain scan took 243 ms under the snapshot, and 31 ms once that was released.

**Memory and disk.** On a busy computer, three nodes with a cache of 32 MiB had a million records overwritten three times, each time under a further snapshot, and then deleted. They peaked at 208 MiB, of the 288 that they may take, and at 101 before the first snapshot. Their files grew from 0.8 to 1.85 GB, and had 0.25 GB 25 s after the release. The first snapshot gave the same export as before.
The peak rose by 30 MiB in each round, and no run went on until memory made a node drop history. Only the full disk has a script for that.

**Through the clients,** on a busy computer and with a development build of the Python module, for 300,000 records of which a tenth had changed. The figures are medians in ms, plain and then at the snapshot.

| | Lookup | Count | Export |
|---|---|---|---|
| Python | 0.18, 0.27 | 44, 133 | 337, 390 |
| gRPC | 0.84, 0.99 | 81, 212 | 386, 431 |

A count is the worst, since it must read each leaf that has changed, where a plain one knows the number.

Measuring found two costs, which are gone. The sweep looked at 256 pasts in every tick for as long as a snapshot was open, which took an idle node about 2% of a core. And a plain scan over leaves that had been emptied under a snapshot took a round trip for every 256 of them.

## What is left

- Leaves that were emptied under a snapshot are merged away only after it. Until then a plain scan over them still asks once for each extent, as it did while they had records.
- A snapshot's reads go only to leaders.
- `status` shows neither the open snapshots nor the room that they take. `rightlink snapshot list` shows the first.
- A past does not help [a backup that 70,000 deletes of expired scans end](holds.md#what-is-left). All of a depot's expired keys lie in one leaf, whose past is limited to 32 MiB and may be dropped. Those notes need pages of their own that travel with the keys. Until then, the leader could refuse such deletes while the notes above a hold fill their room, which would move the failure from the backup to the deleter.
