# Bug 746: one refused request kept the earlier release from starting

Status: fixed.

**Found by** an independent test of upgrades and recoveries, on real processes of `d796e2ab`.

**How it showed.** Before `upgrade finalize`, a refused `table create` or `set max-hold` made `49cb1986` panic at every start, on every machine.

**Cause.** The audit trail stores and spreads an act before the request is judged, and format 9 has no such act. [Bug 566](566-activation-recorded-before-the-seal.md) was the same mistake, and was fixed for one request only.

**Fix.** Every act is compared with the lists of the released formats before it gets an entry, so a later request needs no check of its own. A machine takes no entry from another that its directory cannot hold, and its first checkpoint removes any that it has. So a spoilt directory is mended by one start of this release.

**Cost.** Those entries of refused requests leave the trail.

**Test.** `a_request_that_needs_a_newer_format_leaves_no_entry` and `a_start_removes_the_entries_that_its_directory_cannot_hold_and_no_machine_takes_them`.
