# Bug 412: recovery stores a failed claim

Status: open. No fix has been tried.

An independent test of the core found it on real processes. A recovery from a deposed leader's disk can store a conditional write whose author was told that it had failed.

The cause, by reading: `apply_whole_log` takes a deposed leader's tail for committed, although a retry may have been given a definite answer.

That test has yet to be made a case of `tests/known-issues`.
