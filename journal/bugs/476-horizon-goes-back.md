# Bug 476: an increment dropped expired scans after a clock went back

Status: fixed.

**Found by** an independent check of recorded requests.

**How it showed.** All machines lost power, or their clocks were set back, just after one scan was deleted. The next increment also took its neighbours that had just expired for deleted.

**Cause.** The backup worked out the horizon as expiry does, by the earlier of two clocks. That can go back.

**Fix.** From format 9 on, [the feed reports which keys have expired](../why-a-record-went.md), and the backup consults no clock.

Before that, the backup spares all that the cluster's clock would have expired five minutes from now, whatever the wall clocks show. Expiry never runs ahead of that clock, and a power cut takes far less from it. A retention that is set again with an earlier anchor counts as one that has ended.

A first fix went by the latest of all clocks at hand, which failed if all of them went back.

**Cost.** Before format 9, a scan that is deleted while it is overdue, or in its last five minutes, may stay in the backup. That is listed with [bug 532](532-ended-retention-hides-deletes.md).

**Test.** `backup_losses::expired_records_stay_in_a_backup_although_the_retention_is_set_again_by_a_clock_that_went_back`. For format 8, `what_has_expired_stays_spared_when_*` in `backup/observer/tests.rs`.
