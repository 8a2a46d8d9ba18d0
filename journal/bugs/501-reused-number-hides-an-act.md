# Bug 501: a caller that reused its numbers erased again with no audit entry

Status: fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** A scanner that may erase sent five range deletes with one command number. Each removed a new record, and the trail listed one.

**Cause.** The fix of [bug 388](388-acts-without-an-audit-entry.md) took the client's word for what is a retry or a later step. Reading showed three more ways to use that:

- A delete that began one byte later passed for the next step.
- A write's id with a new stamp passed for a retry, though its group may have forgotten the first.
- An admin could repeat a setting, a drain or a hold under its old number after somebody had undone it.

**Fix.** A range delete is a retry only if it has the same session, number and stamp, which a group applies once. Every step gets an entry. A reader joins two steps only if the replicas' own record of the first ends where the second begins (`audit/steps.rs`).
So the clients no longer number their range deletes. An operator's command is a retry only while no act that may have undone it is listed after it. No encoding changed.

**Rejected.** Adding the session to the key, as the report suggested, leaves the first two ways open. A hash of the whole id would let a caller search for a collision.

**Cost.** Each step waits for a sync on two disks, and takes two entries of the trail where it took one. Before format 9 the replicas record no steps, so each step is listed. So is a later step that is sent again under a new id.
A command that is repeated for ten minutes with nothing against it in between, such as a hold or a vouch, still has one entry. So has a repeat at a machine that has yet to hear of the act in between. That is [bug 516](516-repeated-command-has-one-entry.md).

**Tests.** `each_delete_that_erases_again_is_listed_whatever_numbers_it_reuses`, `a_command_that_was_undone_covers_no_repeat`, and those of `core/src/audit/mod.rs`.
