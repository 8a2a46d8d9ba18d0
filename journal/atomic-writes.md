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

## What is left

- A partition of over 2 MiB is not balanced, except with its whole group. Two hot ones in one group share a core.
- A partition's keys are removed one by one when a range is deleted, when they expire, and when a damaged leaf is given up. `restore --merge` likewise fills single keys.
- A write that only deletes is refused like a put when its group's disks are full.
