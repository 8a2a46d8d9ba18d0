# Bug 828: a write that began right after `task.cancel()` was replaced by the cancelled one

Status: fixed

## How it showed

An independent test of the fix of bug 772 found it. A task called `cancel()` on another's `delete_range`, and put a record there without first awaiting the cancelled task. Of 1,018 confirmed puts, 237 were erased. With that wait none of 814 was.

## Cause

`cancel()` only schedules the task, and the client gave its write up when that task next ran. The put had been sent by then, with an id that did not shut the delete out.

## Fix

The future on which a write waits gives the write up as it is cancelled. And while other calls are under way, a write first lets the event loop take one turn. That covers a task which had already been woken, and one that passes the cancellation on to its own, as `wait_for` does before Python 3.12, and a `TaskGroup`.

Beneath several such layers the write has not been cancelled yet, and the client cannot know that it will be. Looking through all waiting writes at each new one would have taken quadratic time.

## Cost

One more turn of the event loop for each write of an `AsyncClient` that has other calls under way. That was not measured.

## Test

`test_a_write_shuts_out_one_whose_cancelled_task_has_yet_to_run`, in `clients/python/tests/test_asyncio.py`.

## Since then

The order of [bug 839](839-write-beneath-a-cancelled-task.md) has replaced this fix. The test remains.
