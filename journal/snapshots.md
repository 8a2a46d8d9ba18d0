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
- The leaves of the parcel index are mostly cold when they are written, so each would have been kept whole. They now keep nothing.

The simulator catches 15 planted bugs of snapshots, from a cold write that keeps nothing to an opening that hears only one group.
