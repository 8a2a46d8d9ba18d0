# Atomic writes

## The problem

In a trial, parcels were moved between trailers by a put and then a delete. Of 100 reads, 98 showed a parcel twice, and 6 missed one. One record for each parcel avoids that, but then a pallet cannot move as a whole, and listing one trailer reads every record.

## Why writes across groups are left out

A write across groups needs two phases. Each group holds its keys for the write, and one group's log decides it. A holder cannot know the decision if that group dies, so it must refuse writes to the keys that it holds for as long as the other is down.
One dead group would then stop keys of other ranges, and we promise that it stops only its own. A recovery of the deciding group could also lose half of a write. No timeout helps, since the write may have committed.

So an atomic write is one entry of one log, and the user chooses by the first part of a key what belongs together. Such a write fails exactly when a put of one of its keys would.

## Keeping a partition in one group

Only the last was built. The others were rejected on paper.

| | Verdict |
|---|---|
| A partition is one leaf | 512 KiB would fill it, and every split would need an exception |
| Splits fall between partitions | It is not needed, since both halves of a split stay in their group. It would also not be enough |
| A large partition moves in one handoff | A handoff's records lie in the giver's ledger and in memory until they are taken over, so its size must be bounded |
| A large partition moves in steps, and its atomic writes wait meanwhile | A drain would stop a depot for as long as the move takes |
| **Each run that is handed off has whole partitions, and one that fits no run stays** | One place decides, `Giver::offer`. Balancing, scatter, the dealing of edges, `move` and retirement all go through it |

A run is widened to whole partitions if that fits its 2 MiB, and is shrunk otherwise. The leaves at its ends are cut there. A partition may have any number of leaves and parents, since routes already say for each key where it lives.

**A drain still ends.** A group that is to retire and cannot give a partition away logs `Change::Stays`. It is then open again, its replicas move as any group's do, and another group retires in its place.

**A recovery** fills a lost group's range from left to right, and if it is interrupted, a second one may give the rest to another group. Changing that would have touched the most delicate code for a rare case.
Instead, a leader that finds its range ending inside a partition hands that part to the group on the right. Until then it refuses the partition's atomic writes as busy, and serves its other requests.

## One entry

- **All keys get one revision.** A snapshot is a revision, so it cannot fall inside a write, and history needed no change for that.
- **Conditions are judged by the leader,** like those of single writes, and the entry says only what to write. A write may touch more cold leaves than the cache holds at once, so the leader remembers each step's verdict with its leaf's last change, and reads one leaf after another.
- **A failed condition is logged** under the write's id, with the number of the step, so a retry is told the same key.
- **The steps stay packed** from the client to the log, in the order of their keys.
- **Rights go by each step.** A check needs only the right to read, and a put by a role that may only add gets the same condition as its single put would.

## How it is tested

The checker's clients move amounts among accounts, whose sum in each partition must be zero in any page that has the whole partition. Each key's history is also checked as before, with the rule that a value which was seen proves all the steps of its write.
Seeds catch six planted bugs, and scripts catch those and `AtomicIgnoresDivision`. The simulator also asserts that no handoff divides a partition. Torture runs the same clients.
Both also read the accounts at snapshots, a few at a time, and the checker adds up each partition once all of it has been read.

## Speed

`crates/client/examples/transfers.rs` moves parcels within one partition. Each write has a delete, a put and a check, all with conditions.
These are six runs of 4 s each, on three nodes of one quiet computer with 32 cores, in the `release` profile. Every parcel's place was checked afterwards.

| Parcels | Writes under way | Writes a second | Median | p99 |
|---|---|---|---|---|
| 10,000 | 64 | 14,000 to 17,800 | 3.2 to 4.0 ms | 6 to 12 ms |
| 10,000 | 512 | 22,500 to 34,400 | 10 to 13 ms | 70 to 270 ms |
| 10,000 | 2,048 | 32,700 to 47,900 | 32 to 45 ms | 300 to 920 ms |
| 1,000,000 | 2,048 | 32,700 to 45,800 | 37 to 55 ms | 130 to 180 ms |

**The aim was 50,000, and none of those runs reached it.** On a crowded computer we had measured half of that, and wrongly put the whole difference down to the crowding.
A profile there gave the leader 35 µs for a write, and a follower 19 µs. Of the leader's time, 37% was searching and copying records, 21% was ordered maps and their keys, and 9% was allocation. The maps are the notes of deletes, and the keys of unapplied writes.

A second profile gave the notes of deletes 36% of the leader's time and the unapplied writes 24%. Nearly all of that was comparing keys, each of which lay behind two pointers, since every key of a table is too long to be inline.
These are two runs each on a crowded computer, with the time of all three nodes for one write:

| Change | µs before; after |
|---|---|
| A long key is one allocation, a delete of a key with no note searches once, and unapplied keys are listed by offset | 35.7, 35.4; 33.6, 33.6 |
| With that, the oldest notes go in one pass and with no search | 34.6, 32.6; 26.9, 25.8 |

On the quiet computer, in six rounds of 4 s that took turns, these were the thousands of writes a second with 2,048 under way:

| | Rounds | Median |
|---|---|---|
| Before, 10,000 parcels | 49, 39, 29, 34, 42, 42 | 41 |
| After | 63, 43, 48, 55, 49, 37 | 48 |
| After, 1,000,000 parcels | 65, 35, 59, 53, 65, 52 | 56 |

So 50,000 is now reached in 7 runs of 12, without link-time optimisation. The second round had time stolen.

On that crowded computer, one write of three keys took 2 ms from Python and 3.5 ms over gRPC, which was no longer than a put. One of 1,000 keys and 500 KB took 18 and 35 ms.

## What is left

- The rate. The next steps are to append the notes of single deletes to a list that is sorted only when a reader or a checkpoint needs it, and to keep the unapplied single keys in a hash table. The long tails have not been explained.
- A partition of over 2 MiB is not balanced, except with its whole group. Two hot ones in one group share a core.
- A partition's keys are removed one by one when a range is deleted, when they expire, and when a damaged leaf is given up. `restore --merge` likewise fills single keys.
- A write that only deletes is refused like a put when its group's disks are full.
