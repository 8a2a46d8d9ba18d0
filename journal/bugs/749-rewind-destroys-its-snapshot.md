# Bug 749: `rewind` destroyed the snapshot that it was reading

Status: fixed.

**Found by** an independent test of disks, on real processes of `d796e2ab`.

**How it showed.** On disks that were 55% full, a rewind of a delete of everything exited with 4, and up to 20,000 of 72,000 records were gone for good.

**Cause.** A rewind writes a second copy while the history keeps its room. A full disk drops all history at the same moment as it refuses puts.

**Fix.** A leader refuses a page of differences while it or a mate is close to dropping its history (`replica/leaves/history_room.rs`). That holds for every role and through proxies. The command also estimates what each node would store, and refuses before it writes if the node's status shows less room. Both refusals say how to save the records.

| Not chosen | Why |
|---|---|
| Keep the history on a full disk | A forgotten snapshot would stop all scanners |
| Only the estimate | A role that may write may not see the machines, and others write meanwhile |
| Copy the differences to a local file first | The disks would still fill and drop every snapshot, and the file would be the only copy |
| Free each range's history as it is rewound | The snapshot would no longer give the same answers |

**Cost.** A rewind is refused on a machine that is within a sixteenth of its disk, or 256 MiB, of being full, however little it would write. Before format 11 a leader knows only of its own room, though the estimate covers all upgraded nodes. Any other writer, such as `restore --merge`, can still fill a disk, which drops history as the limits say.

**Test.** `rewinds::differences_are_refused_before_the_leader_or_a_follower_is_full` in the simulator, and the case `749-rewind-on-disks-that-are-half-full`.
