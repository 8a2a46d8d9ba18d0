# Bug 432: Nodes with shards refused deadlines that had not passed

Three Python tests failed now and then after the fix of [bug 306](306-restart-revives-deadlines.md). A put with two minutes left was refused as too late. We first blamed the load on the computer. A router kept one stamp for each connection, but each shard of a node has a run of its own, and knows none of its siblings'.

## The fix

A router keeps a stamp for each run, and remembers which run answers for each group on each connection. We also tried repeating a write's first lapse at once, outside the retry budget. Writes lapse in long queues too, so that added to an overload, and one seed of `host_failure` failed 19 requests.
A gateway may still not know the run of a stamp that came by another connection. The Python clients then fetch a stamp from the same machine, where they used to move to the next.

Reading that code also showed that a write which one machine had forwarded could reach a later process of another, whose clock had gone back. That process now refuses it.

## The test

See `crates/core/src/client/tests/deadlines.rs` and `a_write_that_was_forwarded_before_a_restart_of_all_machines_has_lapsed`.
