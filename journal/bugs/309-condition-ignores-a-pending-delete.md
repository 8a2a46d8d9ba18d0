# Bug 309: A condition failed by a record that an earlier delete then removed

An independent test of consensus found it. `put --if-absent` was refused, and the key was then absent. A failing condition was judged by the applied state alone, although its result is logged behind the leader's proposals.

## The fix

It now waits for the proposals that could make it hold. That covers add-only puts and fills. A revision never comes back, so losers of a contest by revision still do not wait. The cost is that wait.

## The test

See `a_condition_does_not_fail_by_a_record_that_an_earlier_delete_is_about_to_remove`.
