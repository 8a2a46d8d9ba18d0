# Bug 516: a command that is repeated under its old number has one audit entry

Status: open. No fix has been tried.

**Found by** the author of the fix of [bug 501](bug-501-reused-number-hides-an-act.md), by reading.

**How it shows.** An admin's own program holds moves for a second, and two seconds later again under the same number. Both holds take effect, and the trail lists one. By reading, the same goes for a setting that is repeated at a machine which has yet to hear that it was undone.

**Cause.** A machine obeys a command again whenever it comes, and the trail takes one with the same number for a retry. Listing each would list every honest retry. Machines would have to remember the commands that they have obeyed, as groups do writes.

**Test.** `tests/known-issues/516-repeated-command-has-one-entry.py`.
