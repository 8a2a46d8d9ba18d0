# What the fixes of bugs 701 to 837 left

Three independent tests of the whole store, and one of each group of fixes, ended with these leads. None has a number or a test. The open bugs that have both are among [the known issues](../docs/limits.md#known-issues).

## Seen on real processes

| Area | Lead |
|---|---|
| Tables | `status` shows no pending drop |
| Snapshots | Before `upgrade finalize`, a keep in a mixed cluster still called an open snapshot closed, probably at a machine of `d796e2ab`. In format 10, one released snapshot of about 170 stayed listed |
| Full disks | A group whose follower had just run out of room logged about 150 entries in five seconds, with no request |
| `where` | Beside a link that was broken one way, two lookups were refused as overload at a light load |

## By reading

| Area | Lead |
|---|---|
| Snapshots | Thinning history is not paced by the disk's room |
| Readiness | An idle machine is ready at the first probe after its disk hangs |
| Damage | `delete --unreadable` gives up the sound parts of a leaf that only a machine of `d796e2ab` holds |
| Room | A kept replica with doubtful writes may wait in `set_aside` for good |

## Designs that are not finished

- Snapshots, `where` and sweeps still ask all groups by three mechanisms. They share only the go-between for a broken link.
- Log entries are classified in several matches with no wildcard, and not by one declaration. `depot_from` and its like still take any bytes.
- The seeded model of merges makes its backups at rest, so it does not catch bug 717. The seeds' judge of snapshots looks for gaps only in the healed cluster.
- Copies, sealing, counts and purges are not in the machine's budget for background work.
- Seven seeds that failed at `d796e2ab` now pass, but only because the protocol has changed. They were not traced: 77000440, 71000463, 71000004, 72000193 (`--kind shard`), 4471100007, 4471100044 and 4471100552.
- No fix's cost was timed, apart from those of bugs 796 to 799. `bench` now reads all of its depots first, which warms the caches, so a measurement needs `--beside-real-records`.
