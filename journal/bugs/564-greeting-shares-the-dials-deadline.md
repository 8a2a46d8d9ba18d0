# Bug 564: without TLS, machines over about 1.25 s apart never linked

Status: fixed. It came with the fix of [bug 555](555-unanswered-greeting.md), and no release has it.

**Found by** an independent test of that fix, through a relay that delayed packets.

**How it showed.** At round trips of 1.3 to 1.7 s a machine was dialled again without end, and its disk got no write. With `ddb46317` it got them.

**Cause.** The greeting's two seconds counted from before TCP's handshake, so two round trips had to fit.

**Fix.** They count from the greeting.

**Test.** `a_slow_dial_leaves_the_greeting_its_own_time` fails without the fix.
