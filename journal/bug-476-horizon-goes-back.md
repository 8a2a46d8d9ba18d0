# Bug 476: an increment dropped expired scans after a clock went back

Status: partly fixed.

**Found by** an independent check of recorded requests.

**How it showed.** All machines lost power, or their clocks were set back, just after one scan was deleted. The next increment also took its neighbours that had just expired for deleted.

**Cause.** The backup worked out the horizon as expiry does, by the earlier of two clocks. That can go back.

**Fix.** For the retention in force, the backup goes by the latest of the cluster's clock, the machines' wall clocks and its own. A wall clock counts for at most five minutes more than the cluster's clock.

**Cost.** While expiry is delayed or stopped, a scan that is overdue and is deleted by its key may stay in the backup.

**What is left.** The horizon still goes back if all those clocks do, or if the retention is set again or lifted between a clock's step back and the next increment.
An exact fix would log the cluster's clock with each expiry, so that no restart takes it back behind one, and would count a retention with a new anchor as ended. It needs format 9, and was not built.

**Test.** `what_has_expired_stays_spared_when_either_clock_goes_back` and `known_476_*` in `backup/observer/tests.rs`.
