# Bug 476: an increment dropped expired scans after a clock went back

Status: fixed from format 9 on.

**Found by** an independent check of recorded requests.

**How it showed.** All machines lost power, or their clocks were set back, just after one scan was deleted. The next increment also took its neighbours that had just expired for deleted.

**Cause.** The backup worked out the horizon as expiry does, by the earlier of two clocks. That can go back.

**Fix.** From format 9 on, [the feed reports which keys have expired](why-a-record-went.md), and the backup consults no clock.

Before that, for the retention in force, the backup goes by the latest of the cluster's clock, the machines' wall clocks and its own. A wall clock counts for at most five minutes more than the cluster's clock.

**Cost.** Before format 9, while expiry is delayed or stopped, a scan that is overdue and is deleted by its key may stay in the backup.

**What is left.** Until `upgrade finalize`, the horizon still goes back if all those clocks do, or if the retention is set again or lifted between a clock's step back and the next increment. An expiry of format 8 leaves no trace, and its effects are frozen.

**Test.** `backup_losses::expired_records_stay_in_a_backup_although_the_retention_is_set_again_by_a_clock_that_went_back`. For format 8, `what_has_expired_stays_spared_when_either_clock_goes_back` and `known_476_*` in `backup/observer/tests.rs`.
