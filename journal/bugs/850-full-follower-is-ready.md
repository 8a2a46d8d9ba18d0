# Bug 850: a follower whose disk is full is called ready

Status: fixed.

**Found by** reading the fix of bug 789.

**How it showed.** `/readyz` was 200 on a machine with a full disk. Its groups would have refused puts as soon as an operator stopped the next machine.

**Cause.** Readiness asked whether the replica lagged, and a full follower lags only once there are puts.

**Fix.** A full machine is not ready while some group of its own has a majority with room. If all its groups are full anyway, it stays ready: stopping a mate then takes nothing away, and a load balancer must still send it reads and deletes.

**Cost.** A rolling restart that goes by `/readyz` waits at such a machine until it has room.

**Test.** `tests/known-issues/fixed/528-restart-on-a-full-disk.py`, which used to demand that such a machine be ready. It now demands that the disk be its only reason, and that it be ready once it has room.
