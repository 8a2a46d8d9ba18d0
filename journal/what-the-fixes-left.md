# What the fixes of bugs 701 to 877 left

Three independent tests of the whole store, and one of each group of fixes, ended with these leads. None has a number or a test. The open bugs that have both are among [the known issues](../docs/limits.md#known-issues).

## Seen on real processes

| Area | Lead |
|---|---|
| Tables | `status` shows no pending drop |
| Snapshots | Before `upgrade finalize`, a keep in a mixed cluster still called an open snapshot closed, probably at a machine of `d796e2ab`. In format 10, one released snapshot of about 170 stayed listed |
| Full disks | A group whose follower had just run out of room logged about 150 entries in five seconds, with no request |
| `where` | Beside a link that was broken one way, two lookups were refused as overload at a light load |
| Snapshots | While the only replica that has a snapshot's history is frozen, a read says that it is too old, and works again afterwards |
| Drains | Once, a drain on a tight shared disk exited with 0 while `status` called that disk full |
| Holds | The refusal of deletes under a hold ends with "Free some space", which does not help |
| Overload | Beside a node that kept pausing, on starved cores, `bench` served nothing once it was 5 s behind, and stayed so. There was no control. With up to two of eight cores stolen, 500,000 a second also [fell into a lasting backlog](the-time-at-format-10.md#is-the-tail-a-regression) |
| Python | In one of 150 runs, the call after a `KeyboardInterrupt` raised `FileExistsError` |
| Files | In a table of bytes, a header that looks just like the records, or stands alone, is still stored |

## By reading

| Area | Lead |
|---|---|
| Snapshots | Thinning history is not paced by the disk's room |
| Readiness | An idle machine is ready at the first probe after its disk hangs |
| Damage | `delete --unreadable` gives up the sound parts of a leaf that only a machine of `d796e2ab` holds |
| Room | A kept replica with doubtful writes may wait in `set_aside` for good |
| The scrub | A busy replica of 5 GB can now leave unread damage for 54 hours, where it was about 3. The scrub does not keep its place, so a node that restarts more often than a pass never reaches its last keys |
| Backups | A handoff for balance, or over 64 small merges, can still bring a group more notes of deletes than it keeps, and so end a backup (bug 877) |
| Recovery | A replica that was wrongly kept, and loses its seat within its leader's term, may stay kept until an election |
| Python | Batches and range deletes of the same keys wait for each other with no timeout of their own |

## Tests that are missing or weak

- The followers' [second thread](second-thread.md) is not used while cores are contended, so torture reaches it only in a patched build. The poll of reads alone, in `machine/focus.rs`, has no test of its own. Paced rounds ran on real processes only in measurements.
- `set_aside::no_more_replicas_…` and `surges::an_unannounced_tenfold_step` pass with their own seeds, but fail with one seed in six and one in ten. Any change of timing may tip them. The first is bug 870.
- The test of bug 800 is now in the simulator, with no real disk. The seeds' judge accepts bug 873 as a cause of a lost history.

## Designs that are not finished

- Snapshots, `where` and sweeps still ask all groups by three mechanisms. They share only the go-between for a broken link.
- Log entries are classified in several matches with no wildcard, and not by one declaration. `depot_from` and its like still take any bytes.
- The seeded model of merges makes its backups at rest, so it does not catch bug 717. The seeds' judge of snapshots looks for gaps only in the healed cluster.
- Counts and purges are not in the machine's budget for background work. Copies and sealing give way by rules of their own.
- Seven seeds that failed at `d796e2ab` now pass, but only because the protocol has changed. They were not traced: 77000440, 71000463, 71000004, 72000193 (`--kind shard`), 4471100007, 4471100044 and 4471100552.
- Together, the fixes up to bug 837 [cost nothing that shows at the peak](the-time-at-format-10.md#is-the-tail-a-regression). Few were timed one by one.
