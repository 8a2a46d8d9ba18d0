# Bug 313: An idle group logged a write after it had lost its majority

An independent test of consensus found it. A put that came 0.6 s after two members froze ended as unknown, and was applied when they woke. A quiescent leader misses its mates four times as slowly as a busy one.

## The fix

A leader that has not heard a majority within the usual 300 ms of real time has the write wait for a read round. If the majority is gone, the leader steps down and the write is refused. That costs some first writes of an idle group one round trip between machines.

## The test

See `an_idle_group_refuses_a_write_as_soon_after_losing_its_majority_as_a_busy_one`.
