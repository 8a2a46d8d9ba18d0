# Bug 529: a drained machine of an old release spoke for the cluster

Status: fixed. Since [no cluster of format 7 is served](../one-release-to-live-beside.md), a client never believes a machine that calls a request for records too new. What follows is the state before that.

**Found by** an independent test of the operator's tools.

**How it showed.** A machine of `53923e61` was drained while dead, booted after `upgrade finalize`, and was still among the callers' addresses. Following backups and feeds ended with exit code 2, as did up to half of all `count`, `backup` and `audit` commands. A restore left no audit entry and raised no revisions.

**Cause.** No member can tell such a machine that it has left. Commands decided by the first roster to arrive, and the client took one machine's "no such operation" as final.

**Fix.**

- `audit`, `restore` and `delete` go by the newest roster of the seeds and the roster's group. A following backup passes over a roster older than one that it has seen.
- A census that finds the roster's group down asks the seeds that its roster does not list. A command that a removed machine calls invalid goes on to the next seed.
- The client asks up to three machines before it believes that a request is too new for the cluster. It never believes that of a request which presents a receipt, since format 7 gives none.

A new client that hears only from such machines, or from three of them first, cannot tell them from a cluster of format 7, and says that.

**Failed attempt.** With the right roster, a restore still failed, because the machine called its announcement malformed. That refusal now counts as too new as well.

**Cost.** `audit` and `restore` wait a quarter of their timeout more for a frozen seed. In a cluster of format 7, a request that needs a later one is refused after three round trips.

**Tests.** `a_machine_that_is_too_old_for_a_request_does_not_speak_for_the_others` and `a_stale_first_roster_keeps_no_restore_out_of_the_audit_trail`. `known_529_*` shows what is left.

## What an independent test of the fix found

**In format 7, `import` through two proxies failed while one machine of three was frozen.** Each proxy waited 1.85 s for a third opinion, by when its client held the write in doubt. After two such refusals, the third now has only 300 ms from the first. So two drained machines can speak for a cluster that is slower than that. The test is `a_frozen_machine_does_not_hold_up_the_refusal_of_a_request_that_is_too_new_for_the_others`.

**Python still believed one machine.** It now asks up to three, as `test_a_machine_that_is_too_old_for_a_request_does_not_speak_for_the_others` shows.
