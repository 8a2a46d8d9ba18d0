# Bug 390: a caller's word raises alarms, and silences one (open in part)

**Found by** independent tests of the guards and of the design.

**How it showed.** One lookup with an invented receipt or recovery number raised an alarm that pages. A reader set the age of the last backup to zero.

**Cause.** Receipts and recovery numbers are not signed, and a backup needs only a reader's certificate.

**Fix.** A receipt of the leader's own term that its log lacks, or one from before its term began, was never given. It is now refused as invalid, with no alarm.
A machine that is told of an unknown recovery asks the electors, as after a restart, and reports it only if no read quorum has denied it within half a second. The refusal waits for that, so whoever is refused finds the alarm raised. Members that run on after they were given up can get no such denial.
Reporting a backup takes the new role `backup`, or an admin.

**An invented receipt of an earlier or unknown term still raises the alarm of a rollback.** It looks exactly like one that was lost, and in a cluster of three only clients can show a rollback. We worked through three designs, and built none.

| Design | Why not |
|---|---|
| A signature in each receipt | gRPC callers were promised receipts of 22 bytes, and feed cursors store them. The machines also share no secret that readers cannot see and that survives a rollback of them all |
| A signature in the spare bits of the index | There are about 23, and a request presents 32 receipts, so a caller could guess one in seconds |
| An alarm only if a member has restarted without its mark | That is true of every cluster that has ever rebooted. With a time limit, a reader of the feed that returns late would show a real rollback in vain |

**Cost.** The alarm of a missed recovery and its first refusal come half a second later, and a false one can still be raised while half the machines are away. A backup job needs a new certificate.

**Tests.** `an_invented_receipt_of_the_present_term_is_refused_and_raises_no_alarm`, `an_invented_recovery_is_refused_and_raises_no_alarm` and `only_the_role_for_backups_adds_the_right_to_report_one_to_a_readers`.
`tests/known-issues/390-callers-word-raises-an-alarm.py` shows the alarm that is left. Its case `recovery` failed before the fix.
