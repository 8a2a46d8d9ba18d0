# Bug 56: a dead range used up a caller's places, so its healthy ranges were refused

Status: partly fixed

## How it showed

An outside review showed it in gRPC, in proxies and in Python. In Python, a `put_many` that began with 500 keys of a dead range failed for all of its 500 healthy keys too.

## Cause

The Python client fetched its stamp by way of each key in turn, and each refusal cost a token of the retry budget, until the batch's time was up.

## Fix

If the first key is refused, one batch of lookups finds the keys that are served, and the stamp is fetched by way of one of those (`_fetch_stamp` in `_client.py`).
The places of a caller in the gRPC gateway and in a proxy are not fixed.

## Test

`test_a_dead_range_is_refused_while_the_others_serve` in `clients/python/tests/test_dead_range.py` now also puts 900 dead keys before the healthy ones. Without the fix the healthy keys fail.

## Cost

A batch of writes that needs a stamp, and whose first key is refused, reads its other keys once.

## Second reading

An independent reader repeated the Python case with the default timeout, and with values of 64 KiB already under the healthy keys, which the lookups then read. No healthy key failed.
