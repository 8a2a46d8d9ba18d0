# Checking the promises with segments, sorted imports and continued backups

A checker who wrote none of that code added six stories to [tools/audit](../tools/audit/README.md), and ran 73 in all. The programs were debug builds, with their assertions, on 32 cores whose load was 25 to 180.
[docs/promises.md](../docs/promises.md#verdicts) has the verdicts. D123 to D128 are new. D122 gained "and a group that was rolled back refuses it", which no story tests.

## The runs

| Commit | Seed | Stories | Operations | Faults | Result |
|---|---|---|---|---|---|
| `a270fc9e` | 52711 | 5 new, and 33 others | 1,177,466 | 770 | `retention` found [bug 170](bugs/170-the-clusters-clock-gains.md). `lagging-watermarks` was wrong, and held once mended |
| The same, sealing eagerly | 63029 | 20 | 501,351 | 395 | All held |
| `e25d9709` with the fix of 170 | 52711, 7001 | 26 | 859,742 | 426 | `twins` did not finish |
| `cb30f54a` with that fix | 88103 | 6 | 191,240 | 97 | All held |
| `3c7737f1` | 31477 | 20 | 1,019,752 | 523 | All held |
| `23a3ddfd` | 90217 | `segments`, `shuffled-imports`, `continued-backups` | 65,824 | 69 | All held |

The table leaves out the runs of `steady-clock` and `twins` that served as controls. `segments` sealed at least 60, 104, 290 and 80 segments in its four runs.

Only that story has enough leaves to seal. So one build had `unsealed_nodes` at 8, `segment_leaves` at 32 and `cold_after` at one second, so that segments could meet recoveries, upgrades, backups, feeds and conditions.
Nobody counted how many it sealed. That build is three numbers in `base/limits.rs`, and is worth making again.

## `twins` did not finish

This was mended later, as [bug 214](bugs/214-ready-before-enrolled.md).

With seeds 52711 and 2 it stops at the same step in every run, at `621e0d2b` too. No answer was wrong, and in the run that we read every group went on serving on two replicas.

1. A clone of machine A runs on another computer for some seconds, and is then discarded. A starts again on its own computer, and `/readyz` answers 200.
2. Within a second, machine B is replaced by an empty disk on a new computer.
3. B is not refilled in the 75 s that the story waits. `status` says that a restart needs two machines with their own watermarks, and that A and B are missing. It advises starting them, though both are up.

We infer from the logs that the clone was enrolled in A's place, and that A had not been enrolled again. Two of three [electors](../docs/design/identity.md#restarts-and-quorums) are then gone, which the fault model leaves to `fork`.
If so, the fault is that a machine is ready before it is enrolled, since an operator goes by that to replace the next. That is not proved, nor mended, and has no case in tests/known-issues. The story is unchanged.

## Replaced tests

`lagging-watermarks` first demanded that the cluster mend itself when one disk was old and another had rebooted. The fault model asks for a `vouch` there, so the story now runs the one that `status` gives once all three machines are up.
