# Bug 492: a waiting `drain` did not notice that it was cancelled

An independent test of the operator's commands ran `drain --cancel` while a `drain` was waiting. That waited out its patience, exited with 4, and said that the drain would go on by itself.

The command watched only what was left to move. It now also ends, with 1, when the roster no longer marks one of its machines as draining, whether an operator or a recovery has cancelled that (`cli/src/commands/drain/watch.rs`).
It believes that only of a roster as new as the leader's, since an older one may be from before the drain.

The test is `a_waiting_drain_ends_when_it_is_cancelled`.
