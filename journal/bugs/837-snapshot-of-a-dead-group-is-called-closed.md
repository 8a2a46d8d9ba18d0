# Bug 837: a keep or a release called a snapshot closed while its group was down

Status: fixed.

**Found by** an independent test of the fixes of [bugs 750](750-keep-misses-some-of-the-snapshot.md) and [760](760-released-snapshot-stays-open.md), on real processes.

**How it showed.** `snapshot release ID --table T` exited with 3 beside a dead group, and said to run it again. The second run said that the snapshot was not open, and it stayed for the dead group's keys. So did a keep of a snapshot that had only such keys, which then lapsed at its old time.

**Cause.** When the keys that a request names know nothing of the snapshot, it asks all groups. That round ignored its gaps.

**Fix.** It fails if it has found nothing and some group is down. It names no keys, since a caller needs no valid id to get this answer.

**Cost.** While any group is down, a keep or a release of a snapshot that has ended is refused, where it said so truly by luck.

**Test.** `a_snapshot_of_a_group_that_is_away_is_not_called_closed_through_other_keys` in `crates/sim/tests/sim/snapshot_requests.rs`.
