# Bug 516: a command that is repeated under its old number has one audit entry

Status: fixed.

**Found by** the author of the fix of [bug 501](501-reused-number-hides-an-act.md), by reading.

**How it shows.** An admin's own program holds moves for a second, and two seconds later again under the same number. Both holds take effect, and the trail lists one. By reading, the same goes for a setting that is repeated at a machine which has yet to hear that it was undone.

**Cause.** A machine obeys a command again whenever it comes, and the trail takes one with the same number for a retry.

**Fix.** No machine needs to remember what it has obeyed.

- A hold that is repeated while it lasts ends when its entry says. After that it is a new act. So is one that a machine begins a second later without having heard of the first.
- Each attempt at a setting, a drain or its cancellation gets an entry. Readers, who see the acts in between, drop the true retries.
- Each vouch is listed.

**Cost.** A setting that is referred to the roster's leader takes two entries and two syncs. No encoding changed.

**Tests.** `tests/known-issues/fixed/516-repeated-command-has-one-entry.py` and `a_hold_that_a_machine_began_later_is_listed_again`.
