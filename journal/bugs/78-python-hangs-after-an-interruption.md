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

## Second reading

An independent reader found three faults that were older than the fix. Each has a test in `test_interruptions.py`, which failed before.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Of 1,500 puts that real signals interrupted, 14 to 36 landed after the same thread's next put of the key. Afterwards none did | An interruption could leave a write's number unsettled for ever, so that no later write shut out an earlier one | One function gives out the numbers and settles them in its `finally` | `test_the_next_write_shuts_out_one_that_was_interrupted_anywhere` |
| A thread hung in the garbage collector | A failed stream's status was still read on the caller's thread, which could leave its lock held | That, and the probe's metadata, are read on the client's threads | `test_any_thread_can_collect_what_an_interrupted_failure_leaves` |
| The interpreter never exited if a finalizer closed a client after a scan | Closing a channel waited for threads that no longer ran | Channels are left to the end of the process then | `test_a_program_ends_although_a_finalizer_closes_a_client_with_a_scan_open` |

An interrupted write can still land late while another thread has an older write in flight. Its outcome is unknown, as the guide says. The number of threads stayed at about 21 through those interruptions and 200 abandoned scans.

Two tests of forks in `test_client.py` call `Session.identify` in its new form. Their assertions are the same.

## Third reading

The new `identify` had a fault of its own. Interrupted before it had taken its number, it still settled that number, which another thread could have taken meanwhile. That thread's write could then be shut out while it was in flight.
It now takes the number first. `test_an_interrupted_write_does_not_settle_that_of_another_thread` failed without this.

The write that lands late beside another thread's older one is no open part of this bug. Its outcome is unknown, and [such a write may yet be made](../../docs/guide.md#python).
The two tests of forks are as strict as before: the process id changes at the same moment, and the same ids are compared.

The last reader read the new order in `identify`, ran nothing against it, and found no hole. An interruption between its two lines only skips numbers, no write has the number 0, and no batch is empty.
