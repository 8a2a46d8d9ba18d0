# Bug 434: A paused proxy revived a deadline that had passed

An independent test of recorded requests found it, after the fix of [bug 306](306-restart-revives-deadlines.md). A proxy was paused with a node's answer in its socket, and the other nodes restarted. On waking it took that answer's stamp for the present. So a put that had been given up seemed to have time left, was restated by the restarted nodes' clock, and replaced a confirmed one.

## The fix

To restate a deadline, a router needs an upper bound of the clock that it was reckoned by. A stamp was read after its request was sent, which gives one. The router keeps the bound that it had as long as each new answer agrees with it, so one slow answer moves no deadline in either direction.
Keeping the greatest stamp would not have done, since a router whose clock runs fast would drift ahead for ever.

## The test

See `an_answer_that_was_held_up_revives_no_deadline`. The case that first showed the bug passes, also with the fix of bug 311 switched off.
