# The check of format 10's fixes

Somebody who wrote none of the fixes for lost data held them against [the promises](../docs/promises.md), on debug builds and a crowded computer. The commits were `e5c9beff`, `b32b3a24` and `3298d6c5`, and then [`8de2145d`](#after-the-last-fix).

## What ran

There were 34 runs of 28 stories with seeds 9101 to 9107, three of them with three shards. They recorded 915,000 operations under 557 faults. The stories were those of recoveries, forks, rollbacks, revocations, late writes, zones, proxies with TLS, both Python clients and the upgrade from `49cb1986`.
The eleven reproductions of the unnumbered faults passed, and so did their controls.

| What failed | Why |
|---|---|
| `merges-after-recoveries` left one deleted key in place, and did not list it | The product was at fault. A leaf of a machine's remains that had entries past the known commit said nothing of its deletes, and the merge exited with 0. A script showed it in three runs of three, and not with two seconds of later writes. It is now listed as in doubt |
| `upgrade` on `e5c9beff` waited for ever for the audit trail | The product was at fault, and had just been mended. The story held on `b32b3a24` |
| `set max-hold 0s` was refused, against its help | The product was at fault, and is mended |
| Three runs found nothing in the parcel index | The new story called `where` wrongly |

## The new stories

The judge of the recorded clients cannot say what a merge must bring back, since it allows any loss in the ranges that a recovery names. So these stories keep a *ledger* of keys of their own, and write each key once at a time, until that is acknowledged.

- **Three stories merge** full backups, increments and remains in a random order, while merges are killed, machines fail and the same keys are written. Each key must end with its last write or delete, or be listed. A feed, the parcel index and a new backup must all take in what the merges changed.
- **`held-expiry` and `lapsed-hold`** write, correct and delete scans in their last eight seconds, while leaves move and machines fail. The backup must be exact, or be refused once its hold has lapsed.

On `49cb1986`, `merges-after-a-fork` ended with 563 wrong keys and `held-expiry` with 523, so the judges can fail.

After one recovery in format 10, no key was in doubt in three cases, with 288 to 367 keys set back. After two recoveries, or one by `49cb1986`, 500 to 770 of the 1,200 keys were listed. The manual warns of that, but the judge can say nothing of a listed key, and nor can an operator.

`witnesses` once saw a write lost that was acknowledged 3 ms before two images returned. That is [the fault model's](../docs/fault-model.md#both-copies-of-a-write-are-rolled-back) case of a group's last 200 ms, in a group that had only two of the three restored machines. The story now shuts the clients out for the last second. It still demands the refusal, and its clients still run on with their receipts.

## The pages

No `B` row has changed. D24, D43, D61, D102, D103, D107, D121 and D127 now have a condition or an exception that they lacked. The fault model has one case that was no listed bug, but a caveat of the guide: every clock stands still.

## After the last fix

On `8de2145d`, 19 stories ran on four cores with seeds 9201, 9203 and 9204, and recorded 637,000 operations under 442 faults. Eighteen held, among them four of the new ones, the upgrade with TLS, `chaos` and `python`. The reproductions and their controls passed again, and the delete in a machine's remains was listed.
A minute of torture with TLS, proxies, shards and the index passed (seed 9202), as 90 seconds had on `3298d6c5` (seed 9109). The Python client of `49cb1986` held in `python` against `3298d6c5`.

`parcels-in-motion` gave no wrong answer, but twice had too few whole lookups to count: 97 and then 166, where it needs over 200. Four cores may be too few for its burst of 60,000 inserts a second, but we did not show that.

## What was not tested

About 100 stories did not run, among them `thousand`, `segments`, `old-stamps` and those of full or faulty disks. No story gives a word with `--doubtful`, merges beside a retention, or holds a backup across the upgrade.
