# Checking the promises with shards, scouts and the audit trail

A checker who wrote none of that code gave [tools/audit](../tools/audit/README.md) the flag `--shards`, which runs any story on nodes of several shards, and seven new stories.
D132 to D136 are new, and no promise was reworded. [docs/promises.md](../docs/promises.md#verdicts) has the verdicts, and has lost its column of sources.
The programs were debug builds, with their assertions, on 16 of 32 cores whose load was 40 to 400. So most stories recorded only a few hundred operations a second.

## The runs

| Commit | Shards | Seed | Stories | Operations | Faults | What did not hold |
|---|---|---|---|---|---|---|
| `abba72ba` | 1 | 77213 | 12 | 306,949 | 264 | |
| The same | 3 | 41903 | 40 | 700,489 | 567 | `twins`, `stale-proofs`, `interrupted-init`, `upgrade`, `proxies-tls`, `troubled-fork` |
| `50cdc405` | 1 | 5113 | 6 new | 122,168 | 132 | The first forms of `trail` and `parcels-in-motion` |
| The same | 3 | 41903 | 4 | 87,273 | 102 | The first form of `trail` |
| `73e38de4` with two fixes | 1 | 60611, 5113 | 12 | 499,143 | 223 | `former-shards`, `split-storm` |
| The same | 3 | 41903 | 22 | 303,047 | 174 | `rolled-back`, `segments` |
| `cdb40943` with three fixes | 1 | 60611 | 16 | 314,289 | 389 | |
| The same | 4 | 88651 | 20 | 400,918 | 358 | |
| `e14c15c3` | 1 | 23977 | 18 | 480,523 | 390 | `one-fault` |
| The same | 2 | 35419 | 14 | 308,632 | 302 | `segments` |
| `dd498552` | 1 | 23977 | 5 | 224,410 | 124 | |
| The same | 3 | 64007 | 4 | 109,447 | 129 | |
| `3c6677f3` | 1 | 71933 | 4 | 131,278 | 91 | |
| The same | 3 | 71933 | 4 | 129,859 | 114 | |

Stories about shards name their own number. In the last three rows `chaos` ran for 80 s, not 130, and the box was quieter. `tools/release/rolling-upgrade` from `53923e61` passed twice, at `73e38de4` without TLS and at `e14c15c3` with it, with one shard a node.
The stories `upgrade` and `upgrade-tls` did the same with `--shards`, which takes effect when they finalize.

## What was found

None of these lost a write.

1. **A replaced node exited with 2 once for each of its shards,** although its message says that one more start catches up (`twins`, `stale-proofs`). A fenced machine weakens its own mark, so that its next start asks before it takes part.
   The other shards ended with their marks whole, and the next start was fenced in one of those. Now such a node removes all its marks, as a reboot would. Having each shard log a weaker mark would do as well, but needs an order and a wait for every disk.
2. **`init` did not finish within ten seconds on a disk whose syncs take up to 300 ms** (`interrupted-init`), since a node wrote its shards' drafts one after another. They are now written side by side, and the unchanged story finishes. It is the only test of that.
3. **A shard's folder from before a drain wedged the node** (`former-shards`). After a drain and a new join, the folder has the right address and cluster, but a former machine's number. It took the real shard's place, and `status` said that the running node did not answer.
   The start now ends with 2, and names the older folder.
4. **A client that saw a lost write is served the older value once the range has moved** (`rolled-back`, in 3 runs of 9 with three shards). All three machines had gone back to images, so this is part of bug 5.
   We first suspected that a shard dropped receipts when it forwarded. But `locate` showed the key in another group in just the runs that failed, and only a group checks its own receipts. A script showed it without shards, and passed without its move.
   [The new group now asks the former one](receipts.md#a-range-that-leaves-a-rolled-back-group).

## Failures that we put down to the box or the story

- `upgrade`, `proxies-tls` and `split-storm` each had requests that waited five to eight seconds, at a load of 100 to 200. Each held when it was run once more with its seed, on a later commit. That suggests starvation, and does not prove it.
- In `one-fault` at `e14c15c3`, one put waited 5.5 s while a leader was frozen, and others over two seconds, at a load of over 75. We did not find out why. It held with the same seed at `dd498552`, on a quieter box.
- `troubled-fork` once cut the power before a group had replaced the member that the fork left behind. The group then waited for a `vouch`, as the fault model says, which the story does not give. The story is unchanged.
- `segments` stops with shards, having sealed 27 and 32 segments of the 40 that it needs. In a third run, without that demand, it sealed 80 and held. A quarter of the records had gone to a second group there, which probably explains the shortfall.
- `trail` first expected a proxy's name in entries that had none. Its proxy lacked `+erase`, so the command had called the machines directly, as the manual says.
- `parcels-in-motion` first tried to move the index by killing a member of its group, at up to 25,000 inserts a second. Nothing moved, so it now offers 60,000 and drains the index's leaders. Its four probes always found one group between them, so it shows entries that move, and not that they were spread.

## All the stories on one commit

All but `thousand` and `old-stamps` were then run on a debug build of `f1e1af3d`, with seed 61877, no `--shards`, and nothing else on the computer. The author of the gateway's last change started them, and changed none.
Of 128, 124 held, among them the four that had been in doubt. The judge reported both planted harms. `old-majority-cut-off` and `remains-of-a-running-majority` gave wrong answers, as the fault model says they must.

## The process tests with three shards

The tests in `crates/cli/tests/processes` run with one shard a node. They were run once with `RIGHTLINK_SHARDS=3`, at `cdb40943` and on an overloaded computer. Of 267, 19 failed and at least two had not ended after ten minutes.
Two of the 19 passed after the mends above. Most of the others count groups, folders or watermarks, or rewrite addresses, as they are with one shard. Two were unexplained at first:
`cold_data_spreads_in_long_extents_and_the_index_follows` did not end, and `an_identity_that_holds_every_connection_it_can_leaves_room_for_others` was answered without TLS.

A later run gave each of 268 tests a time limit of its own. 18 failed and two did not end. One showed a fault of the product.

| Tests | Cause | Now |
|---|---|---|
| `cold_data_spreads…` | **No cold data moved at all.** A run was an eighth of the difference between giver and receiver, and a receiver takes none that would bring it above the mean. With all data on three of 27 shards, that is nine eighths of the mean. It needed only many machines, and a mean below the largest run, which is 1 MB | A run is at most four fifths of the mean. We first blamed sealed segments, but nothing moved before those were made either |
| `an_identity_that_holds_every_connection…` | Of 256 files, further shards keep half of the clients' places, so the caller got 57 connections and not 100. The answer without TLS did not recur, and we do not know its cause | It has one shard. Reading that code showed a subtraction that underflowed if shards were added while most places were taken |
| Two in `versions`, which did not end | They forged a stamp in the first folder that they found, which was `shard-N`, and waited for a sound node to exit | They find the folder that has a stamp |
| Four in `check_gaps` | Their relay did not know a shard's address | It does |
| Eight in `drain`, `repair`, `recovery` and `reboots` | They counted groups, seats or files for one shard | They multiply by the shards |
| One each in `commands`, `forwarded_port`, `growth` and `system_calls` | They name six groups, have fewer depots than groups, or follow one shard's log | They have one shard. So no test traces a further shard's syncs |

With one shard each test demands what it did before. `./test` now runs 14 of the modules with three shards as well.

Python's tests use the default number of shards. Their test of a recovery listed groups 0 to 6, and now lists as many as the cluster has.

## Seed 97000325

It was the one failure in 500 new seeds at `dd498552`, and gave no wrong answer. Two machines of seven lose their disks, one of them during its drain. Group 6 then has two replicas of three and elects nobody for 50 s.
`status` advises accepting the loss of group 3 alone, and that command refuses, saying to name group 6 too. It turned out to be [bug 280](bugs/280-a-copy-tells-its-leader.md), which is fixed.
