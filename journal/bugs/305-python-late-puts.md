# Bug 305: Python's abandoned puts replaced confirmed ones

An independent test of the clients found it. One paused node let about 2,000 of 4,000 abandoned puts replace later ones. The gateway counted gRPC's timeout from when it read the call.

## The fix

Writes and batches have a `Deadline` by the cluster's clock, which the gateway passes on. Both Python clients and the Go example set it, and fetch a new stamp if it is refused. A clock of the gateway's own was considered, but it stands still while its host is suspended. A gateway of an earlier release ignores the field.

## The test

See `clients/python/tests/test_late_writes.py`.
