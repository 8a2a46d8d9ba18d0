# Bug 5: a client that saw a write was served the older value once the key had moved (open in part)

**Found by** a review of the limits that the manual admitted.

**How it showed.** A range left a group that had been rolled back. Its new group served the older value if the former was silent for 250 ms, if the request had waited for 500 ms, or if the client did not present the former group's receipt.

**Cause.** Only the former group had the history, and timers kept it from stopping others. The Rust client saw a move only in a route that it still had, and the Python client saw none.

**Fix.**

- The timers are gone. A request waits for the former group's answer, and is told to try again if that takes a second.
- Only a group that is down, or whose search has failed, is passed over. Its receipts are then judged by the ending of its log, which each handoff of leaves carries in format 9, together with those of the groups before it.
- For each group, a client keeps one range that encloses all the keys which that group has served it without a route. It presents the receipts of the groups whose ranges have the request's keys, the latest first, up to the 16 that a request takes. That covers evicted routes, proxies, `where` and Python.

**What is left.**

- A former group that is down, if the lost receipt is of a term that was lost whole, and lies beyond the ending that was carried. Two runs look alike to the new group. In one, the former group elects a leader, serves the write, goes back, gives the range away and dies. In the other it gives the range away, elects a leader, serves another key and dies.
  The caller presents the same receipt in both, and in the second a dead group must not stop a healthy range. A time in the receipt would tell them apart, but gRPC callers were promised 22 bytes. `known-05-dead-group-has-lost-a-whole-term` shows it, and is expected to fail.
- A former group that is down, before `upgrade finalize`, or beyond the 64 givers and four terms that a group keeps.
- A client for which more than 13 to 15 groups may have had the key. Presenting them all would cost each cold read 38 round trips in a cluster of 600 groups. A better way would be one number that rises whenever a member restarts without its mark, travels with handoffs, and makes a client have all its receipts checked once.
  It needs a new field in every answer and a new request, and was not built.

**Cost.** A request that presents the receipt of a group in an election waits for that election. If the group has just died it waits for up to half a second, and if it neither answers nor counts as down, for up to 1.2 seconds. It was 250 ms.
A handoff of leaves, and a group's checkpoint, grow by up to about 3 KiB. A scattered read without a route presents up to 16 receipts, where Python presented three. We have not measured that in a large cluster.

**Tests.** `receipts-former-group-is-silent` was the known issue's test, and fails with the planted bug `ForgetGiversOnMove`. The others are `receipts-former-group-is-electing`, `receipts-scan-that-was-found-by-parcel-moves`,
`a_receipt_follows_a_range_whose_route_has_been_evicted` and `test_a_groups_receipt_is_presented_for_its_former_keys_however_many_others_have_answered`.
