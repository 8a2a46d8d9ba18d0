# Bug 810: after a fork or a recovery that lost no keys, no hold counted

Status: fixed.

**Found by** an independent check of a record of clients' requests, on real processes. `d796e2ab` has it too.

**How it showed.** Every new backup's hold was ignored, so a late scan expired uncopied. Snapshots were refused for good after about 450, and a later recovery gave out lower revisions.

**Cause.** Holds and the ceiling of revisions count from the recovery's first stamp. The cluster's clock leapt there only through the floor of sessions of a group that adopted lost keys, and here none did.

**Fix.** A machine advances its clock to that stamp whenever it starts with, or takes, a roster whose recovery has ended. That also mends a cluster which is in this state.

**Not chosen.** A leap as soon as the recovery begins. The clock spreads faster than the roster, so a lost group that has yet to halt could apply a write with a new stamp, which its successor would then apply again.

**Cost.** Such a cluster's clock leaps when its first machine is upgraded. As after any recovery, that ends the open snapshots and stops expiry until the retention is set again.

**Test.** `revisions::the_clock_leaps_after_a_fork_that_loses_no_keys` in the simulator. The leap hid the planted bug `KeepWriteIdsAfterLoss` from its script, since the first write with a new stamp shuts out older ones too. `rule11-retry-is-the-first-write-after-the-loss` has no such write.
