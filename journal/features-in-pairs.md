# The check of tables, snapshots and atomic writes in pairs

Tables, rights, snapshots, atomic writes, `rewind`, purges and the feed's sweeps were written side by side, and each was tested by its author. Somebody who wrote none of them listed their promises, D138 to D145, read the code where two of them meet, and staged what looked likely to break. The programs were debug builds, on a computer with a load of 60 to 500 on 32 cores.

## What was found

Each was shown at least twice, on `b775ad7f` or a build of about that commit, and is gone on `caba6afc`.

| What a user saw | The control | How it was found | Fixed in |
|---|---|---|---|
| After a table was dropped and restored, an earlier snapshot gave none of its records and exited with 0. `rewind --revert-writes` then emptied the table | The same reads before the drop | Reading: the new table's keys lie within the snapshot's. The story is `table-made-again` | `7b1c00d9` |
| A full backup that was killed before its increment counted as finished and sound, and restored half of an atomic write | A backup that was not killed | Reading: only a resumed copy was owed an increment | `a3b0f1ca` |
| A role with the last depot could `locate` keys of the parcel index, whose bounds are other depots' parcel ids and times | A role that ends one depot earlier | Random requests, in the story `table-rights` | `6d32e547` |

## A dropped table that kept its records

Eight minutes of torture on `caba6afc` ended with 94 records in a table that was due to be dropped, 60 seconds after the faults had ended. The history was linearizable and the feeds were exact. The checks that follow, of a restored table, of purges and of the tree, did not run.

```sh
rightlink-torture --duration 8m --seed 751175 --rate 300 --secure --parcel-index --proxies 2 --shards 2
```

The nodes' data was not kept, so we cannot prove what happened in that run. But a fault of the product gives just this result.

A leader must read a leaf that holds both a dropped table and another. It looked again after one second (`PERIOD` in `ops/tables/purge.rs`), and a page that nobody takes is discarded after one second (`UNCLAIMED` in `persist/leaves/pages.rs`).
Once it had missed the page, the machine was idle and ticked more slowly, so it missed the page every time.

| Trial | Result |
|---|---|
| Real processes, restarted before the drop | No fault. `table drop` counts the records first, which reads an ordinary leaf into the cache. A segment is counted in parts |
| The simulator, with a cold leaf | No fault. Its ticks are exact, so the leader came back a fraction of a millisecond before the page went |
| The same, with a pause of 70 ms during that second | The records stayed for all of 30 s, and the leader read the page 27 times |

The leader now looks at each tick while it waits for a page, as expiry and the index's sweep do. The script is `tables-dropped-from-a-cold-leaf`.
We suspected the merging of empty leaves too, whose sweep can take over a second. But with 4,000 records deleted and all machines restarted, it merged every leaf and read no page.
Torture also ignored the result of its last `table drop`, which it now requires.

## What ran

| Commit | Run | Result |
|---|---|---|
| `b775ad7f` | 22 stories, with seeds 7502 to 7504 | Two showed finds of the first table, and the others held |
| `b775ad7f` | Five minutes of torture with TLS, two proxies, two shards and the index, seed 750075 | It passed, with 311,141 answers under 35 faults of nodes and 182 of proxies |
| `caba6afc` | 21 stories with seed 7511, and the two that try the judge | All held, with 394,051 operations under 1,364 faults |
| `caba6afc` | The torture above | 668,996 answers under 91 faults of nodes and 285 of proxies were right. It then failed as described |

The 21 stories were the six new ones, and `backups`, `chaos`, `conditions`, `continued-backups`, `dead-parents`, `feeds`, `no-majority`, `old-disks`, `parcels`, `parcels-in-motion`, `power`, `power-watermark`, `recovery-in-motion`, `relay-watermark` and `split-storm`. The count of faults takes in about 900 requests to move leaves.

These were staged once on `b775ad7f`, or on a release build of about that commit, and held:

- `rewind` with values of 64 KiB, binary keys and expired records, and an import of the file that it saves.
- Atomic writes of expired keys, and over a partition of 7 MB after an import and after a restore.
- Retentions of three tables side by side, and backups in shares while tables were dropped and made.
- Purges of expired records, which a pruned backup then lacked too.
- Counts by hour and by depot at a snapshot, narrow snapshots and gaps.

## The new stories

A writer has keys of its own, and lists each state of them with the times of its write. So one judge can say of a snapshot, a feed's copy or a restored point whether it is the state of some moment while the command ran.

`table-rights` makes 3,100 requests with random bounds in each of six roles, and looks for others' keys and values in the raw answers. Its first version raised two false alarms. The keys of an earlier role had stayed as bounds between leaves, and a role had written another table's key into its own.

`tenants` restored points without `--partial`, which a point that was not read at a snapshot has needed since `a3b0f1ca`. It would have failed wrongly when it drew one. It now adds the flag, though no run had had such a point when that was written.

## What was not tested

- The Python and Rust clients' tables, snapshots and atomic writes, and gRPC's except for rights.
- The new features beside full disks, a fork, the upgrade, a lost roster's group or a bucket. Only torture met them with segments and shards.
- Rights while a range is down, and whether a count gives away how many records others have.
- Conditions of atomic writes under faults, except in torture. Whether a purge removes the index's entry from the files.
- The other stories, the simulator's seeds and clusters of more than about ten nodes.

`locate` of a key outside a role's rights shows nothing, but wrongly says that the machine is a proxy.
