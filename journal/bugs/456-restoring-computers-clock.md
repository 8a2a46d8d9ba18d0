# Bug 456: a fast clock on the computer that restores can later lower revisions

Status: fixed, but for the case in the fault model. [revisions-after-rollbacks](../revisions-after-rollbacks.md) has later changes.

**Found by** an independent test of the fixes of the index and of retention.

**How it shows.** The restored cluster's revisions are as far ahead as that clock. If it is lost too, and the same backup is restored from a sound computer, a key gets a lower revision than it has had.

**Cause.** The fix of bug 360 trusts that one clock. We kept the fix, since the old bug took one wrong clock and one restore, and this takes one wrong clock and two.

**A first fix, since replaced.** The restore sent its clock, and each group went by the median of that and its own. An independent test broke it in four ways. A restore on a node's own computer counted that clock twice. Any proxy could give a time, and so take all depots' revisions ahead beside one fast clock. Two slow nodes outvoted a sound computer. And a cluster of one still had to pick one of two clocks. A restore through a proxy also ignored the backup's last revision.

No vote can mend the first: a slow node that restores beside a sound one reads the same differences as a sound node that restores beside a fast one.

**Fix.** Nothing picks a clock any more. The request carries no time, and moves a counter only as a write would. Its answer has the counter and the group's two median clocks. The restore waits until the counter has passed the moment at which it began, by the latest of those and its own. Through a proxy, which passes on no revision ([bug 455](455-proxy-raises-revisions.md)), it also waits for the backup's last revision. So one sound clock among those is enough, and a wrong one only costs time.

**Cost.** A restore waits for as long as the clocks differ, and is refused after twelve timeouts. That includes two cases that the median got right: a fast clock on the restoring computer, and one wrong node while another is down. It makes at least one more request for each group, and twice as many through a proxy.

**Test.** `tests/known-issues/fixed/456-restoring-computers-clock.py`. Seven of its eleven variants fail with the first fix.

**The same in a recovery.** A later independent test had two members return with empty disks and slow clocks, which outvoted the survivor's. `vouch --accept-loss` and `fork` now read the clocks before they change anything. They wait until at most one node is behind their start, by the latest of the commanding computer's clock and the survivors'. If that would take over ten seconds they are refused, so a fast clock among those keeps the range down until it is set right. The test is `456-slow-clocks-outvote-a-survivor.py`.

**What is left.** No restore can keep D118 whatever the clocks say. Take two runs that back a cluster up, lose it, and restore the backup into equal new clusters, at equal readings of all clocks. In the second, the lost cluster's clocks had jumped ahead after the backup, and it had taken a write. Nothing that survives tells the runs apart, so the restore gives out the same revisions in both, and the jump can be chosen to pass them. Revisions that ignored the clocks would not help: the second run may instead have restored the backup once before, taken writes, and had its clocks set back. The same holds for a recovery from a survivor that missed those writes. `456-lost-cluster-was-ahead.py` shows it.

**Three narrower cases, now fixed.** `456-unchecked-clocks.py` has a variant for each, and all three failed before.

- A group that hears two clocks goes by the later in a recovery, so one fast clock took it ahead, and a later restore of an earlier backup fell below it. A recovery now waits until all clocks but one, counting its computer's, have passed the latest of all. So one fast clock on any machine holds it up until that is set right. To have the group go by the earlier clock would let one slow clock lower revisions at once.
- A fork's empty spares now tell their time.
- Before `upgrade finalize` a restore cannot read the counters. It waits for the machines' clocks to pass its start and the backup's last revision. It cannot if it reaches only a proxy.

The first variant also showed that a recovery's leaps take revisions about three seconds ahead of true clocks. A restore of an earlier backup within those seconds falls below them, so the test waits.

## Revisions stop following the clocks

All of the above had one cause: leaders logged the time of day before writes, so a wrong date on a running machine reached its revisions, and stayed there. The claim above, that revisions which ignored the clocks would not help, holds only for a restore whose own clocks are wrong.

**The design** (`roster/revision_base.rs`). A counter now only counts. The roster has a base, which every counter passes before its next write, and the reading of the cluster's own clock at which that was set. There are three rates, each well above the one before:

| What rises | By how much a second | Who leaps to it |
|---|---|---|
| A counter | One for each write | |
| The ceiling, from the base | 250 million, by the cluster's clock | A recovery, which waits for no wall clock. It [reads one](../merges-beside-other-features.md) only if the roster was lost |
| The time of day | A billion | `init`, `upgrade finalize`, `restore` and `fork` |

`init` takes the earliest of the founders' clocks and its own, since a low base harms nobody. A restore and a fork must be neither early nor late, so they still wait until the clocks agree.

| Option | Why not |
|---|---|
| An epoch in the high bits | It suits a recovery, whose number is unique. But two restores of one backup would choose the same epoch, and 63 bits cannot hold seconds, epochs and years of writes |
| A ceiling that rises as fast as the time of day | The cluster's clock follows the fastest machine, so after a year it can be hours ahead, and a restore would fall below a recovery |
| A fork that leaps to the ceiling, as a recovery does | Its survivors may have been down for a month. Their clock stood still meanwhile, and the others may have had recoveries |
| No base, and a leap from the survivors' counters by the cluster's age | After a restore into an old cluster, or the upgrade, that is months ahead of the time of day |
| Counters that follow the ceiling, as they followed the clocks | A recovery would then need its clock to be ahead of the lost leader's. Counting leaves it all the time since the base as a margin |
| The time of day for recoveries too, read only then | It needs no base, but a recovery is refused while one clock is wrong, and is wrong if all are |

**What else relied on times.** We first answered that nothing did, and a test of the simulator showed otherwise: the time up to which a partial `where` is complete was the lesser of a noted time and a revision. It is now the noted time alone. The audit trail dates a range delete's effect by its revision, but never shows that date, which need only be the same on each replica. The feed and backups compare revisions only with others of the same key or group, and a backup's points and retention have clocks of their own. Format 9 has no base, so there a restore or a recovery still takes the counters to the time of day. Writes do not, in either format, and `upgrade finalize` sets the first base to the time of day, which has passed them.

**What it gives up.** If both copies of a write are rolled back and vouched for, the next write may get the lost one's revision, where the time of day used to keep them apart. Receipts detect that rollback as before.
A recovery's margin is the time since the base was set, plus 2^30. A group that wrote 100,000 records a second while most machines were off would pass it only if they were off 2,500 times as long as they had run.

**Tests.** `fixed/456-clocks-of-a-running-cluster.py`, the variants `node alone` and `two` of `fixed/456-restoring-computers-clock.py`, and `sim/tests/sim/revisions.rs`. `fault-model/456-every-clock-is-ahead.py` tests the detection of what is left.
