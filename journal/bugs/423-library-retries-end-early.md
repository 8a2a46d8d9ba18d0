# Bug 423: A gRPC library stopped retrying after its second attempt

An independent test of the tools found it. The fix of [bug 310](310-library-retry-says-refused.md) answered a repeated write `UNKNOWN`, which a policy for `UNAVAILABLE` does not retry.

## The fix

Only the trailer and the message say that the outcome is unknown. The status stays, except for `ABORTED`, which tells a caller to give the write a new id.

## The test

See `test_a_write_that_the_library_has_repeated_is_not_called_refused`.
