# Bug 429: An interrupted command that had sent nothing waited out its timeout

An independent test of the clients found it. With a wrong address, `put --timeout 5m` outlived SIGTERM by five minutes and exited with 4. A change was counted from its call, and not from its first attempt.

## The fix

A process from which no change has left ends at once. Any other waits no longer than its last deadline, even if the thread that reads its answers is blocked.

## The test

See `a_command_that_has_sent_nothing_ends_at_once`.
