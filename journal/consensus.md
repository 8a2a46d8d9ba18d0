# The `raft` crate, with our own timers, reads and snapshots

**The choice of library** is the starting design's, on its figures: 3.8 µs of CPU an entry over three replicas for `raft` 0.7, against
58 µs for `openraft`. We put a whole batch of commands in one entry, so that cost hardly shows. We did not measure them again.

The starting design also lists that library's traps. Most lie in parts that we found we could leave out:

| Trap | What we do |
|---|---|
| Lease reads are stale after a pause; a reused ReadIndex context is stale; ReadIndex is dropped silently | Our own rounds, in `replica/reads/read_index.rs` |
| Its election timer has its own randomness, which a simulator cannot replay | It is never ticked. `replica/raft/election.rs` decides when to campaign |
| A follower with less log than its leader remembers panics | Each start of a process is told apart, and the leader forgets a follower's progress when it starts again |
| It parses protobuf 2, which has a known advisory | Entries and messages are converted to our own types. It parses only an empty buffer |
| A leader applies only what its own disk has synced | Kept. A leader with a slow disk hands over instead |

What is left to the library is what is hard: log matching, flow control, counting votes, and changes of membership.

**Proof of a disk needs every other voter.** The starting design lets a replica in a group of five rejoin on the word of three of the
other four. Working it through, the silent fourth may be a leader that still counts the forgotten acknowledgment, or a candidate that
still counts the forgotten vote. So we ask them all, and twice (`model-checks.md`). For the roster, the price is that a rebooted
member waits for a dead one to be replaced.

**Two known losses.** The others' word is worthless if they have forgotten too. A replica that *knows* that it lost data says so in its
report, and if a majority says so the group stays refused. One loss alone does not block it, or a power cut that tore one disk would need
an operator.
