# Bug 310: A gRPC library's retry was called refused although the put was stored

An independent test of the clients found it. The caller sees only the last attempt's trailer, which spoke for that attempt alone.

## The fix

A write that carries `grpc-previous-rpc-attempts` is called unknown in place of any refusal, in batches too. The cost is doubt where every attempt was in fact refused.

## The test

See `test_a_write_that_the_library_has_repeated_is_not_called_refused`.
