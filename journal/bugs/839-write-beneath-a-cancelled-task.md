# Bug 839: a write beneath a cancelled task can still replace the next one

Status: open

## How it showed

An independent test of the fix of [bug 828](828-put-right-after-cancel-was-replaced.md) found it, on three nodes and Python 3.11. A task's write was in a task of its own, as `wait_for` and a `TaskGroup` make one. The program cancelled the outer task, and put the same key without awaiting it. The put was confirmed, and the other write then replaced or erased it.

| Between the cancelled task and its write | Puts that were lost, at the worst timing |
|---|---|
| Nothing, or one `TaskGroup` | None |
| One `wait_for`, on a client with no other call under way | 3 of 20, and none in an earlier run |
| Two of `wait_for`, or a `TaskGroup` inside one | 20 of 20 on a busy event loop, and 11 of 20 on an idle one |
| Any of those, if the cancelled task is awaited first | None |

## Cause

A cancellation goes down one layer of tasks in each turn of the event loop, and the client hears of it only at the last. A new write waits for one turn, and only if other calls are under way (`Waiter.finish` in `_waiting.py`).

So beneath two layers the old write is still live when the new one leaves. And if its own task has yet to start, the client seems idle and does not wait at all. That task then sends the old write after the new one, just before it is cancelled.

## What is left

No fix has been tried. Waiting for one turn before every write should cover one layer, and each further turn one more. No fixed number covers them all, since the client cannot see a cancellation that has not reached it.

A program is safe if it awaits the task that it has cancelled, as in Rust.

## Test

The case `839-write-beneath-a-cancelled-task.py`, which has two layers.
