# Bug 308: An interrupted command's change could overtake a later one

An independent test of recorded requests found it. Ctrl-C ended `put` at once, while its request could still arrive in time.

## The fix

The client library counts the changes that may still begin. A command waits them out before it exits, and after SIGHUP, SIGINT, SIGQUIT or SIGTERM it sends no more and exits with 4. The first fix forgot SIGHUP and SIGQUIT, as two more independent tests found. That can delay the exit by up to the timeout.

## The test

See `a_command_that_is_interrupted_waits_out_its_change`.
