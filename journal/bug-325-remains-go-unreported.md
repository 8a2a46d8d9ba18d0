# Bug 325: remains go unreported

Status: open. No fix has been tried.

An independent test of upgrades and recoveries found it on real processes. `status` does not report what a removed machine keeps if another has its address, or if it runs an earlier release after `upgrade finalize`.

The cause, by reading: `Roster::lacks_keeper` passes over an address that a member has, and the greeting of an earlier release is refused before the roster hears of it.

That test has yet to be made a case of `tests/known-issues`.
