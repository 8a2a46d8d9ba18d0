# Bug 56: a dead range used up a caller's places and retries, so its healthy ranges were refused

Status: fixed, by [a window for each leader](../windows.md). What follows is from before that.

## How it showed

An outside review showed it in gRPC, in proxies and in Python. In Python, a `put_many` that began with 500 keys of a dead range failed for all of its 500 healthy keys too.
Through gRPC, three batches of puts that met the loss of a majority had the same caller's requests for healthy ranges refused for 26 s. So did 10,000 lookups a second of a dead range through a proxy.
An independent reader then showed it for a range that stays `BUSY`: of 26 healthy puts that needed one retry, 22 never got it.

## Cause

The Python client fetched its stamp by way of each key in turn, and each refusal cost a token of the retry budget, until the batch's time was up.

In the gRPC gateway and the Rust client, an operation held its place in the caller's limit until it ended. A write in doubt ends at its deadline, and a lookup through a proxy
waits 300 ms for a second opinion. A proxy's bounds were filled in the same way. The retry budget went to whichever operation had made the fewest attempts, and a failing range keeps bringing new ones.

## Fix

If the first key is refused, one batch of lookups finds the keys that are served, and the stamp is fetched by way of one of those (`_fetch_stamp` in `_client.py`).

The router sets aside an operation whose range seems to be down (`client/stuck.rs`, and [client-retries](../client-retries.md#when-a-range-is-down) for the rule). It gives up its place, and counts against a separate bound.

The budget is shared out by key (`client/retry_queue.rs`), since a client behind a proxy knows no ranges. Each fork in the trie of the waiting keys alternates between its sides, so a range gets no more for having
more operations. What a successful retry earns goes to the nearest waiting keys, so a healthy range works its queue off by itself. Retries still add at most a tenth to the load.

## Test

`test_a_dead_range_is_refused_while_the_others_serve` in `clients/python/tests/test_dead_range.py` also puts 900 dead keys before the healthy ones. Without the fix the healthy keys fail.

For the places there are `client/tests/outage.rs` and `puts_for_a_range_that_is_down_leave_room_for_others` in the protocol crate, and `writes_in_doubt_keep_no_other_call_waiting` in the client crate.
With nothing set aside, they fail. `ranges_that_stay_busy_leave_retries_to_a_healthy_one` has one or eight busy ranges, and up to 500 healthy puts that meet an election of up to 1.5 s. With the old order, they are not served.

## Tests that changed

`operations_that_keep_failing_do_not_starve_a_first_retry` demanded that a new operation be retried exactly once in 60 ms, while thirty old ones wait. It now demands exactly twice.

## Cost

A batch of writes that needs a stamp, and whose first key is refused, reads its other keys once.

A client, gateway or proxy may hold 32,768 more operations, with 32 MiB of values. Beyond that, one machine's word ends an operation, so a write in doubt may end as unknown before its deadline. The callers of one gateway
share that bound. A caller whose limit is full when a group fails still waits a second or two, as in a failover, until its operations are found to be stuck.

A healthy range's first retry waits for its turn: for about one token in twice as many as there are failing stretches of keys. Tokens come at twenty a second, and a tenth of the rate of new operations.

## Second reading

An independent reader repeated the Python case with the default timeout, and with values of 64 KiB already under the healthy keys, which the lookups then read. No healthy key failed.

Another reader attacked the setting aside. With room for only three operations, and with scans over slow links, 6,000 random histories of `client/tests/chaos.rs` had no write refused that may have applied,
none sent below a `settled_below` that had gone out, and no place left taken. The changed test is as strict: it still demands an exact count, and now more of the budget for the new operation.

## What is left

An operation that has not been answered `UNAVAILABLE` is set aside only when it is a second old, since until then it may be waiting for an election. If such operations hold every place, a call for a healthy range waits behind them,
and behind those that are queued. With a shorter timeout it is refused as an overload, unsent, which is against B7. `known_56_a_healthy_range_is_served_while_puts_for_a_dead_one_are_new`, in the client crate, shows that with four places,
eight puts in doubt and a timeout of half a second. It is expected to fail.

We tried setting an operation aside at its first failure other than `OVERLOADED`. The lookup of `known_56_*` was then served, but the limit was gone in every failover: `puts_that_wait_for_a_dead_range_give_up_their_places_and_go_on`
found all 3,000 of its puts set aside while it might still have been only an election. A new leader would be sent all that had queued up, so we left the rule as it is. Nor would it help while requests go unanswered, as they do at a frozen machine.
Places for each range would need routes, which a client behind a proxy does not have. We have not tried that.
