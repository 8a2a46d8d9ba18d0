# Bug 379: an add-only role could send a delete

**Found by** an independent test of the roles, with a backup running.

**How it showed.** A `scanner:17+add-only` sent deletes with the condition `absent` for 50 keys that retention had removed. The latest point of a continued backup then restored none of them.

**Cause.** The role's check looked only at a write's condition. A delete of a key without a record changes nothing in the cluster, but it is logged as a delete, and the feed reports it.

**Fix.** `Write::only_adds` names every kind of write, with no wildcard, and no delete is among those that only add. It holds for add-only proxies too.

**Cost.** An add-only program that sent such a delete is now denied.

**Test.** `an_add_only_role_stores_and_repeats_its_records_and_changes_no_other` sends it by three routes. Without the fix, it was accepted.
