# Bug 329: a replaced machine needed an operator after 512 elections

An independent test of replication let a dead machine be replaced, held 512 elections, and started it again. Its groups had forgotten the terms by which it could be compared, so it kept its replicas for `remains`, and moves to it hung.

A group already forgot no term while a member was silent. It now forgets none while any machine is missing, or a former member that is in touch needs them. That costs about twelve bytes for each election meanwhile.
A machine that was drained while it was dead can still be too old to compare, as in [bug 93](93-old-copy-of-a-retired-group.md). Most such machines never return, so their terms would have to be kept for ever.

The test is `a_replaced_member_that_returns_after_six_hundred_elections_needs_no_operator`, which fails when the fix is taken out.
The script `rule9-drained-machine-too-old-to-compare-is-set-aside` is the same story with a drain, and is expected to fail. It passes with 20 elections.

We tried forgetting no term while a drained machine has yet to say farewell. That script then passed its check, but the change was not kept. A scrapped machine never says farewell, and the roster gives it up only after 256 later ones, so every checkpoint and snapshot of such a cluster would grow with each election.
A fix must keep the terms around the machine's departure and drop the later ones, for which a history would need gaps. We have not built that.

## Since then

What is left is the rule for every replica that cannot be compared: it is [set aside](../set-aside.md), listed and kept. The script no longer expects the machine to drop it, and demands that it is reported and can be saved.
