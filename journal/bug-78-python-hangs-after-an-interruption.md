# Bug 78: an interrupted call could make a Python client hang for ever

Status: fixed

## How it showed

An independent check of the promises raised exceptions from a real signal's handler during scans, and then iterated them again. In five of six loops a later call never returned, whatever its timeout.

## Cause

A handler can raise as any Python function begins, and gRPC's own Python code is not written for that. It was left with a lock held, or with a channel whose serving thread had never started. Our retry budget's condition variable had the same weakness.

## Fix

The client calls gRPC only from threads of its own, where no handler runs, and waits for them on a built-in queue (`clients/python/src/rightlink/_shield.py`). An interrupted caller leaves one attempt to run to its end, and makes no further one.
The retry budget takes its lock directly.

## Test

`test_a_client_serves_every_thread_wherever_its_first_calls_were_interrupted` in `clients/python/tests/test_interruptions.py` raises at the start of each function in turn, and then uses the client from another thread.
Without the fix that thread hangs. The check's loop of 400 real signals hung without the fix in both of two runs, and ended in all of four with it.

## Cost

Each call passes to another thread and back, and the process keeps one idle thread for each call that it has had in flight at once. On a crowded computer, the median of a lookup was 0.5, 1.0 and 1.2 ms before, and 0.5, 0.6 and 1.0 ms after, so the cost was lost in the noise.
