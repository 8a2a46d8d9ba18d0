# Deleted keys, consistent increments and rewinding

Three wishes needed to know what a range used to hold. None of them added anything to what a group stores.

## The feed names each deleted key

A reader that the leader's memory did not reach was sent the whole leaf of a deleted key again, up to 2 MiB, and had to work out for itself which key had gone.

| | Verdict |
|---|---|
| Tombstones in the leaves | They need a bound, a sweep and another layout of pages, and a reader that is further behind still needs the old way |
| The history of snapshots | It exists only while a snapshot is open, and a feed's cursor keeps nothing in the cluster |
| **The group's [notes of removals](why-a-record-went.md)** | They name each key already, and travel with it. They had served only to tell a delete from an expiry |

The notes are believed only if they have every delete since the reader's revision. That fails once one has been dropped, which takes about 70,000 later deletes in the group, and for keys that came from a group in format 9. The leaf is then sent whole, as before.
A deleted key is still a range to replace, so the readers of the last release work unchanged.

## An increment is read at a snapshot

A pass read each range at another moment, so a restore could show a parcel on two trucks, and half of an atomic write.

| | Verdict |
|---|---|
| The restore leaves out whatever is newer than some revision | An overwritten value is gone by the time of the pass, so the key would have none |
| A link is the difference between two snapshots | The older must stay open between two increments, and keep a night's overwritten values. If it is dropped, the backup ends |
| **The usual pass, whose pages are read at a new snapshot** | The snapshot lasts only as long as the pass, and without one the pass is what it always was |

A page at the snapshot S has the changes from the reader's revision up to S, and gives S + 1 as its next revision. The leader's memory serves it as before, with one more filter. Only a leaf that has changed since S is read with its past.

**A note has only the latest delete of its key,** which may be after S and hide one before it. So every note that the reader has not seen makes its key a candidate, and the records at S decide. A later note must not be reported as a user's delete, though, or the backup would drop a record that the snapshot has.
A range that is deleted during a pass is therefore copied once more, and removed by the next link.

A pass does without a snapshot while a range is down, and when the history is dropped under it. Its link then says so. The alternative was to store nothing, which would lose healthy ranges' changes for the sake of a property that most restores do not need.

With atomic tables that is not enough. We first only printed a sentence, and a full backup that was killed before its increment then counted as finished and sound, and restored half of a write. Now the same command makes the increment that is owed, and `restore` takes such a point only if it is told to.

In the simulator, a reader brings a copy from one snapshot to the next, through the same faults as all else, and the checker takes that copy for a scan at the snapshot.

## Rewinding

`rewind` is a client. It reads the keys that differ from the snapshot, which skips unchanged leaves unread, and writes each on the condition that it is still as it was read. So it needs no right but to write, and cannot replace a write that it has not seen.
On a crowded computer, three nodes brought back a million deleted records in 19 s, and found in 1.3 s that nothing else differed among ten million.
Putting the old pages back in place would be faster, but each replica keeps its own history and may have dropped it, so applying such an entry could differ among them.
