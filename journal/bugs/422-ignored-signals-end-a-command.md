# Bug 422: A command died of signals that it should have ignored

Independent tests of the clients and the tools found it after the fix of [bug 308](308-interrupted-commands.md). Its handler replaced an inherited `SIG_IGN`, so Ctrl-C ended a command that a script had begun with `&`. The first process of a container, which the kernel protects from such signals, crashed when it tried to die of one.

## The fix

A command catches only the signals that would have ended it.

## The test

See `a_command_that_was_started_with_signals_ignored_goes_on`. The first process of a container has no test in CI.
