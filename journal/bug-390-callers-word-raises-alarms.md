# Bug 390: a caller's word raises alarms, and silences one (open in part)

**Found by** independent tests of the guards and of the design.

**How it showed.** One lookup with an invented receipt or recovery number raised an alarm that pages. A reader set the age of the last backup to zero.

**Cause.** Receipts and recovery numbers are not signed, and a backup needs only a reader's certificate.

**Fix.** A receipt of the leader's own term that its log lacks, or one from before its term began, was never given. It is now refused as invalid, with no alarm. **The rest is open.** A receipt with an unknown hash looks exactly like one of a lost term, and in a cluster of three only clients can show a rollback, so that needs signed receipts. A recovery number could be checked with the electorate, and reporting a backup could be a right of its own. None of these three was tried.

**Cost.** None.

**Tests.** `an_invented_receipt_of_the_present_term_is_refused_and_raises_no_alarm` failed without the fix. `tests/known-issues/390-callers-word-raises-an-alarm.py` shows the two alarms that are left.
