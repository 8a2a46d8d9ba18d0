# Bug 5: a client that saw a write was served the older value once the key had moved

**Found by** a review of the limits that the manual admitted.

**How it showed.** A range left a group that had been rolled back. Its new group served the older value if the former was silent for 250 ms, if the request had waited for 500 ms, or if the client did not present the former group's receipt.

**Cause.** Only the former group had the history, and timers kept it from stopping others. The Rust client saw a move only in a route that it still had, and the Python client saw none.

**Fix.**

- The timers are gone. A request waits for the former group's answer, and is told to try again if that takes a second.
- Only a group that is down, or whose search has failed, is passed over. Its receipts are then judged by the ending of its log, which each handoff of leaves carries in format 9, together with those of the groups before it.
- For each group, a client keeps one range that encloses all the keys which that group has served it without a route. It presents the receipts of the groups whose ranges have the request's keys, the latest first, up to the 16 that a request takes. That covers evicted routes, proxies, `where` and Python.

**Dates.** That left two cases, which we had thought needed a longer receipt, or a new field in every answer.

- The former group is down, and the lost receipt is of a term that was lost whole, beyond the ending that was carried. It looked like a receipt of a term after the handoff, for which a dead group must not stop a healthy range.
- More than 13 to 15 groups may have had the key. Presenting them all would cost each cold read 38 round trips in a cluster of 600 groups.

In format 9, the upper half of a receipt's hash is now a date, so a receipt still has 22 bytes. A group cannot go back without new incarnations or a leap. A leader that finds either raises the date before its first handoff, and the receiver takes it on (`state/givers.rs`).
A receipt with an earlier date than the handoff must lie within the carried ending. A client notes up to which date each group's receipts have been accepted, and repeats a read until none that may matter is behind its answer. So it pays those round trips once for each new date.

We considered dating the history's own hash, which would have changed the first entry of every term. We also considered raising the date at each election after a reboot, which would have made every idle group log a change after a power cut.

**Receipts of format 8.** A reader suspected that the upper half of such a receipt's hash was read as a date. It was, and more than half of those lie in the future. So a receipt from before `upgrade finalize` escaped both checks above afterwards.
Only a receipt whose index has the tagged form now has a date, and a replica gives the two together, whichever of its log and its roster reaches format 9 first. Any other receipt is older than every date.
`receipts-of-format-8-have-no-date` read the old value before that, `receipts-of-format-8-outlive-their-group` is the harmless run, and each client has a test that such a receipt is `behind_every_date`.

**Reads by a new route.** A Rust client that learned a route from a write remembered only 15 former groups for it, and never presented the others. Once those are accepted, the next now take their place, until none is behind the answer's date.
`a_read_by_a_new_route_presents_the_receipts_of_any_number_of_former_groups` shows that. We rejected looking through all groups at every answer, which a proxy would pay for on each request.

**What is left.**

- Both cases, before `upgrade finalize`, since a handoff of format 8 can carry nothing more. `known-05-dead-former-group-in-format-8` shows the first, and is expected to fail.
- A write for which more than 13 to 15 groups have yet to be checked, since it cannot be made again. `known_5_a_write_presents_the_receipts_of_any_number_of_former_groups` is expected to fail.
  A read before each such write would not close it, since the key can move between the two. The write would have to name the date that its client has checked, for which requests have no field. We have not built that.
- A former group that is down, and is beyond the 64 givers and four terms that a group keeps.
- A clock that gives the restored group no later a date than its lost history had, or than the client had already checked.

**Cost.** A request that presents the receipt of a group in an election waits for that election. If the group has just died it waits for up to half a second, and if it neither answers nor counts as down, for up to 1.2 seconds. It was 250 ms.
A handoff of leaves, and a group's checkpoint, grow by up to about 3 KiB. A scattered read without a route presents up to 16 receipts, where Python presented three. We have not measured that in a large cluster.
A receipt of format 9 has 32 bits of the history's hash, so one lost receipt in four billion is accepted. A new date costs its group one entry, and each client one repeated read at each group that takes it on.

**Tests.** `receipts-former-group-is-silent` was the known issue's test, and fails with the planted bug `ForgetGiversOnMove`. The others are `receipts-former-group-is-electing`, `receipts-scan-that-was-found-by-parcel-moves`,
`a_receipt_follows_a_range_whose_route_has_been_evicted` and `test_a_groups_receipt_is_presented_for_its_former_keys_however_many_others_have_answered`.
`receipts-dead-group-has-lost-a-whole-term` was expected to fail until there were dates, and `receipts-dead-group-has-had-a-later-term` is the harmless run.
Each client has a test that `a_read_presents_the_receipts_of_any_number_of_former_groups_once_for_each_date`.

## A write names its date

A write that has no room for all its receipts now says up to which date the others have been accepted (`Seen::checked_before`). A group with a later date refuses it, and the client has them checked by a read of the write's first row, and then sends it again. So that costs round trips once for each date, as reads do.

The plan above missed that the serving group's own receipt may be among those left out. That group's date rose only before a handoff, so it could have gone back with no later date. A leader now also raises it before the first write that names one. Idle groups still log nothing after a power cut.

A proxy sends the lower of its own date and its caller's, and hands the refusal back if that was the caller's. We considered a pseudo-receipt of no group, which would have passed through earlier proxies unchanged. But it would take one of the sixteen places, and the rule needs format 10 anyway.

The former known case is now `a_write_is_not_made_before_the_receipts_of_any_number_of_former_groups_are_checked_once_for_each_date`, and `races/unshown_receipts.rs` has the leader's half. No test runs the two together on a cluster of that many groups.
The last two cases under "What is left" remain among [the limits of receipts](../../docs/design/identity.md#receipts).
