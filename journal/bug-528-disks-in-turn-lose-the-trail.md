# Bug 528: replacing the disks in turn lost the audit trail

Status: fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Three machines had 5,002 acts. Each disk was emptied in turn, once `/readyz` and `status` had called the last one ready. All records were left, and no act. For a second or two after one replacement, `audit` at that machine alone listed a part of the trail and exited with 0.

**Cause.** An empty machine got the trail only by anti-entropy, which began with a partner's next digest and sent 32 KiB a tick. Nothing waited for it.

**Fix.** Every start fetches the trail from the machine's partners and the members of the roster's group (`audit/catch_up.rs`). It uses the messages of format 8, so it works beside the last release.
Until all is synced, `/readyz` fails, `status` says so, and `drain` does not leave the cluster to such machines alone. Readers of the trail count the machine as unread. If they reach no other, `audit` prints what it got and exits with 3, and an increment waits.
A source that is silent is passed over, but one at least must have answered.

**Rejected.** Waiting for equal digests would let a flood of range deletes keep a machine unready, so it counts the buckets that each source has compared. Holding back the replicas' votes would make records unavailable for the trail's sake.

**Cost.** Each start asks about log n + 3 machines, with 2 KiB each. `audit` at a machine that has restarted and heard no other exits with 3 even if its trail is whole.

**Tests.** `a_long_trail_outlives_disks_that_are_each_replaced_as_soon_as_all_is_well` and `tests/known-issues/fixed/528-disks-in-turn-lose-the-trail.py`.
